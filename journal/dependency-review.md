# Review against the dependencies

A model that wrote none of the code read it against the source of aws-sdk-go-v2 (core v1.51.6, s3 v1.116.1, with the
API reference in its comments), smithy-go v1.34.0, `clientv3` v3.7.4 and Pebble v2.1.7's `Checkpoint`. gRPC over HTTP/2,
net/http, zstd, bbolt, the rest of Pebble and the behaviour of stores other than S3 were judged from memory.
No cloud service was called: the tests use scripted servers, the development store and versitygw.

## Mismatches fixed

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

The rest of `state`, `auth`, and the caches and count tree of `mvcc` were not read.

## Left as it is

- `clientv3` repeats LeaseGrant and LeaseRevoke after `Unavailable`, outside the `client` package and so with a new
  request ID. As with etcd, that can leave an empty lease to expire, or report a revoked lease as missing.
- Any 2xx to a PUT is a commit, with or without an ETag. The self-test catches a proxy that always invents one, not
  one that does so rarely.
- A connection error during a drain can send a GOAWAY with a higher stream ID than the previous one, which HTTP/2
  forbids. The streams in between were refused, and the connection closes anyway.
