# Review against the dependencies

Two models that wrote none of the code read it, one after the other. No cloud service was called: the tests use
scripted servers, the development store, versitygw and a local etcd.

## What was read against what

| Review | Code | Read against |
|---|---|---|
| First | `objectstore` | aws-sdk-go-v2 (core v1.51.6, s3 v1.116.1, with the API reference in its comments), smithy-go v1.34.0 |
| First | Error codes of `etcdapi` | `clientv3` v3.7.4 |
| Second | All of `mvcc` as released in 0.1.0, and `checkpoint` without its catalog | Pebble v2.1.7: `Checkpoint`, `Apply`, `Close`, the reset and limit of a batch, the contract of `SingleDelete`, blob index blocks and rewrites, and the callers of `BackgroundError` |
| Second | All of `grpcserver` as released | gRPC's `PROTOCOL-HTTP2.md`; RFC 9113, sections 5.1 and 6.5.3 to 6.8; the frame parsers and HPACK decoder of x/net v0.62.0; GOAWAY, resets, retries, settings and pings in grpc-go v1.83.2. Also run against grpcio 1.51.1 (C core) and grpc-js. |
| Second | `etcdapi/gateway`, `etcdapi/clientport`, `devstore`'s HTTP side, the S3 transport | Go 1.26.8: the end of a request and full duplex in net/http's server, the transport's retries, session resumption in crypto/tls |
| Second | `backup`, `sharedlog/batch.go` | klauspost/compress v1.21.1: `Read`, `DecodeAll`, `EncodeAll` and the size limits |
| Second | `etcdsnapshot` | bbolt v1.5.0's `Open`; etcd's bucket names and lease message |
| Second | All of `auth`, `state` and `etcdapi` as released | etcd server v3.7.4: `auth`, `apply/auth.go`, and the checks in `v3_server.go` and `v3rpc` |

Still judged from memory: stores other than S3, the rest of RFC 9113, and Pebble's iterators, snapshots and compactions,
which the model tests of `mvcc` exercise. Deferred deletions and the overload controls came after both reviews.

## Mismatches fixed by the second review

Each test failed before its fix. The first needs the fix to compile; its failure was the run described below.

| Fact | What went wrong | Fix | Test |
|---|---|---|---|
| Pebble panics on a batch of 4 GiB | A batch's metadata never spilled, and holds a copy of each detached key. Revoking a lease with 4 GiB of keys, or deleting them, **crashed every member at every replay** | Metadata spills at 512 MiB | `TestSpilledMetadataIsInvisibleUntilCommit` |
| gRPC's C core resets a stream whose headers it never sent. RFC 9113 calls that a connection error; grpc-go ignores it | A Python client's canceled call **failed all other calls on its connection** | It is ignored | `TestResetOfIdleStreamKeepsOtherCalls` |
| etcd can store several grants on one range, and revokes them together | After an import, a revocation succeeded but **left access** | The import merges them | `TestRevocationRemovesEveryImportedGrantOfItsRange` |
| etcd sorts an empty key after every key, so a stored permission with one grants nothing. 3.7 refuses to add one | After an import it **could grant every key** | The import drops it | `TestImportedPermissionWithEmptyKeyGrantsNothing` |
| Disabling authentication ends all of etcd's tokens | Open watch and renewal streams kept theirs | A pinned identity needs the same token key | `TestNewTokenKeyInvalidatesTokensOfOpenStreams` |
| Pebble reports a failed blob rewrite only to `BlobFileRewriteEnd` | An unreadable table caused endless rewrites, each of which left an open file | The store fails | `TestReadErrorDuringBlobRewriteFailsTheStore` |
| net/http panics when it reuses a full-duplex connection after an unread body | A refused Observe or Snapshot reset its connection and logged a stack | Only client streams are full duplex | `TestConnectionIsReusableAfterStreamRefusedWithUnreadBody` |
| A GOAWAY must not raise the stream ID of an earlier one | An error during a drain did | The ID only falls | `TestErrorDuringDrainKeepsLastStreamID` |

**The batch limit.** A `state.Machine` on disk got 4,200 keys of 1 MiB on one lease. The revocation panicked with
`batch too large`, and completes after the fix. Range tombstones for the attachments would cover one lease but not a
deletion across many. An undo log would change the format. So the spill empties the state row, which `Commit` writes
again: any release refuses the directory in between, and a crash at that moment costs a restore. The first
version also spilled the rows of deferred deletions, and the model test, with the limit at 64 bytes, found them counted twice.
They have their own Pebble batch now.

**The idle stream.** Reading missed it, because the code followed the RFC. Eight Python threads shared a channel, and
four of them canceled calls or gave them under 1 ms. Of the other threads' calls, 651 of 767 failed with `Unavailable`
in 8 s; none of 1,020 did on etcd in 4 s, and none of 620 in 10 s after the fix. grpc-js showed no such failure.

**A lock bug that this review missed**, and the fault tests found. The cleanup of an abandoned Lock deleted its key if
the mod revision was still its own put's. That also holds when its put lands after its retry's, which may have returned
as the owner. A call that did not create the key now deletes it only while an older candidate exists, and a waiting call
does not adopt a key that was created again (`internal/api/lock_retry_test.go`). Deleting only a key of version 1
would be simpler, but two abandoned calls would then leave a candidate that blocks the lock until its lease ends.

## Mismatches fixed by the first review

Each test failed before its fix.

| Fact | What went wrong | Fix | Test |
|---|---|---|---|
| `clientv3` repeats any call, writes included, that fails with `Canceled` while the caller's context is alive | `Stop` ends the waits of writes before it has closed every connection. A Put or Txn that then committed **could apply twice**. With the connection held open, one Put was proposed 100 times | The code is `Unavailable` | `TestClientDoesNotRepeatAbortedWrite` |
| `clientv3` resumes the watches of a failed stream, but a cancel reason is final | A permission check whose barrier timed out or was drained ended the watch for good | The stream ends instead | `TestUndecidedAuthorizationEndsStream` |
| The SDK negotiates HTTP/2 with a TLS endpoint that offers it, and a timeout only resets the stream | Claims and their hedges shared one connection, which stayed in use after it stalled | HTTP/1.1 only | `TestClientDeclinesHTTP2` |
| `RequestTimeTooSkewed` is a 403, and the SDK corrects its clock from that response even without retries | A member with a wrong clock refused to start, with "access denied" | The error is transient | `TestRetryCorrectsSkewedClock` |
| A proxy dates its own 502 | In an outage all clock samples came from the proxy, and log time never moves back | Only 2xx, 404 and 412 are sampled | `TestClockIgnoresDateOfProxyError` |
| Barriers need a fresh 404, and the collector a fresh LIST. Without `s3:ListBucket` a vacant key gives 403 | The self-test checked none of these: a cache gave stale reads, and a missing permission a member that never became ready | The self-test reads a key before and after it writes it, and lists it | `TestSelfTestDetectsUnusableReads` |
| The reference requires `Content-MD5` for DeleteObjects | The SDK sends only CRC-32 | `Content-MD5` alone | `TestDeleteOfSeveralKeysSendsOnlyContentMD5` |
| Some stores answer the DELETE of a vacant key with `NoSuchKey` | The release of a pin returned it, which stops the member | It is success | `TestDeleteAcceptsNoSuchKey` |
| A directory bucket lists out of order, and only prefixes that end in `/` | Restores and the collector assume otherwise | Refused by name | `TestParseLocation` |
| The SDK refreshes credentials once for all callers, without their deadlines | A credential service that never answered would block every request after the expiry | One minute for response headers | None |

Two first attempts failed. `Transport.Protocols` alone broke TLS endpoints, because the SDK's copy of the transport
still offered `h2` in ALPN. And the self-test's new write was a lone `Create`, on which the test double for a
non-atomic store waited forever for a second racer; it is a `Put` now.

## Read without a finding

- `sharedlog`, `retention`, `recovery` and `checkpoint` against the invariants: the pin covers request and response,
  also at a stop; epochs are sealed before their token or probe; a barrier follows its entries in the queue;
  retired segments are a prefix; deletions follow from the catalog.
- S3: 1,000 keys for each DeleteObjects and its errors for each key, continuation tokens, a 200 with an error body,
  409 as an unknown outcome. Keys need no escaping in XML, and no listing uses a delimiter. The SDK detaches a
  request's body before it returns.
- Pebble: the flush before a checkpoint, copies of values and the errors of `Close`, one `SingleDelete` for each `Set`,
  versions pinned around direct reads of blob files.
- `grpcserver`: flow control, two GOAWAY frames, `REFUSED_STREAM` only before a handler starts, ping strikes, HPACK, timeouts.
- zstd: the decoder's limit of 16 MiB is above the largest batch of 10 MiB.
- bbolt: the checksum precedes the open, so the lock of a running etcd cannot block it; no value outlives its transaction.
- `peer`, the JSON gateway, and apply, batch deduplication and request IDs in `state`.
- Permissions: every RPC needs what it needs in etcd, including both branches of nested transactions, `prev_kv`, and the
  keys of a lease for a put, a renewal, a revocation and a listing. The cache of a lease's writer stays valid.
- `mvcc`'s head cache, value ring, event log and count trees: no interleaving of reader, writer and collector was found
  that gives a stale answer. A row that is rewritten after a crash alternates `Set` and `SingleDelete`, as Pebble allows.
- net/http never repeats a PUT of which it has written a byte. crypto/tls checks a resumed session against the current CAs.
- zstd returns a backup's last records before the error that its padding causes.

## Left as it is

- `clientv3` repeats LeaseGrant and LeaseRevoke after `Unavailable`, outside the `client` package and so with a new
  request ID. As with etcd, that can leave an empty lease to expire, or report a revoked lease as missing.
- Any 2xx to a PUT is a commit, with or without an ETag. The self-test catches a proxy that always invents one, not
  one that does so rarely.
- A read error on a blob file, after its validation and during its rewrite, makes Pebble panic on its own goroutine
  or in `Close`. The process has to restart. Recovering in `Close` covered only an error in the first block, and was dropped.
- A cluster that 0.1.0 imported keeps its repeated and empty-key permissions: revoking all at once would change apply results.
- As in grpc-go, HEADERS on a closed stream are a connection error, though RFC 9113 asks to discard them after a reset.
  gRPC requests have no trailers.
- An expired deadline ends a call's context, but its stream stays open until the handler returns or the client resets it.
