# The S3 client and the development store

Figures are from a shared 32-core AMD EPYC virtual machine with other work running (load average 9-19).

## Which checksum a PUT carries

A PUT needs a checksum, because versitygw commits an aborted upload without one as a truncated
object. Checkpoints move tens of gigabytes through the client, and a log entry is hashed on the
write path at both ends, so the cost per byte matters.

| Option | One core, 16 MiB | Note |
|---|---|---|
| `Content-MD5` | 580 MB/s | Oldest and most portable; 1.7 ms per MB at each end |
| Signed SHA-256 payload | 1,370 MB/s | The SDK's default over HTTP, but not over HTTPS |
| CRC-32 as a trailer | not measured | The SDK's default over HTTPS; needs `aws-chunked` support |
| CRC-32 as a signed header, unsigned payload | 14,200 MB/s | Chosen up to release 0.2. SeaweedFS ignores it, so [`Content-MD5` replaced it](bugs/1.25-claim-damaged-in-transit.md). |

The contract suite corrupts a body in a proxy, and both stores refuse it. A store that ignores the
header is covered by the checksums inside entries and checkpoints. No cloud service was tested.
A profile of 16 MiB transfers (client and server in one process) has 80% of the CPU in system calls and
4% in CRC-32, so little is left to gain in user space.

## Responses that must not pass for answers

- Only a 404 with the code `NoSuchKey` is a vacancy. A bare 404 from a proxy would otherwise be the log's tail.
- The SDK decodes an empty 200 as an empty listing, which would hide a pin. A page must have `IsTruncated`.
- A ranged GET must echo the requested range. A server that ignores `Range` would fill the buffer from offset 0.

## Injected latency includes the service time

The server writes and syncs the body on arrival, sleeps until the sampled commit time, renames,
and sleeps until the sampled response time. Only the directory sync can extend the request, when the
commit falls at its very end. With `fixed:30ms`, fsync on and 800 PUTs of 100 KB, the client measured:

| Placement | p50 / p99, ms |
|---|---|
| before | 32.6 / 37.7 |
| split | 31.7 / 35.7 |
| after | 31.9 / 36.3 |

The first draft put the split at the midpoint. The append model draws it uniformly, which spreads
commit times more widely, so the server now does the same.

## fsync

64 clients creating 1 KiB objects reach 2,335, 2,390 and 3,155 PUT/s with two syncs per PUT, and
11,068, 12,067 and 13,462 without. `--no-fsync` is for runs that append millions of positions. Power
loss was not tested; only a restart was.

## Not built: one bucket on several store processes

One store machine caps all traffic at its own network rate. Spreading keys over processes would need
merged listings and split bulk deletes. A restoring member is capped by its own link of the same speed, so
the gain would show only with several restores at once. It was left out.

## The SDK's middleware stack

The client was 11% of a member's CPU on the reference mix. The SDK builds its middleware for each request, and its calls are
so deep that each new goroutine copies its stack. In a profile, those copies were about a quarter of the client's time, and no
single middleware stood out. Removing some of them was therefore not tried.

The GET and PUT of an object now use the SDK's credentials, signer and HTTP client directly. The bucket's URL and the signing scope come from one
presigned request at start-up, so the SDK's endpoint settings still apply; a test compares the two paths under seven of them. LIST and DELETE keep the full stack.

`go test ./internal/objectstore -run '^$' -bench LogRequest -cpu 1`, three alternating runs, with a minimal server included:

| Request | µs before | µs after | Allocations |
|---|---|---|---|
| PUT of 100 KiB | 276, 411, 323 | 222, 209, 205 | 521 to 152 |
| GET of 100 KiB | 354, 385, 357 | 245, 205, 225 | 474 to 136 |
| GET with status 404 | 237, 280, 221 | 116, 95, 93 | 505 to 169 |

Three things that the stack did had to be kept: the correction of a skewed clock, detaching the body from net/http before the call returns, and
failing a PUT whose status 200 carries an error document. The first draft lacked the last one, and no test noticed; reading the SDK's source did.
The `User-Agent` header is now `tailrace`. The contract suite passes on versitygw, which verifies signatures. No cloud service was tested.
