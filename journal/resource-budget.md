# One budget for memory and descriptors, and what a full disk does

## Problem

In 0.1.2 each limit applied to one connection or one size class, the caches took 4 GiB whatever the container, and any
error of the file system counted as damage. Run against 0.1.2 in a cgroup of 512 MiB, the tests in `tests/resources` for
metadata, partial gRPC and JSON requests, stalled readers and stalled watchers end with the member killed.

## Sharing a pool between connections

| Option | Verdict |
|---|---|
| A fixed share for each connection | Not built. Capacity divided by 4,000 connections is less than one value, and any larger share has no bounded sum |
| Close the connection that holds most | Not built. It also hits a healthy bulk writer, whose writes then have an unknown outcome |
| Withhold HTTP/2's connection window | Not built. Clients interleave their streams, so no message may complete |
| A connection may hold half of what is free, and stalled calls are reset under contention | Chosen |

The threshold alone is not enough: each stalled connection takes a third of the rest, so sixteen leave 0.2%. The resets
return that within seconds. The first 16 KiB of an account do not touch the pool, so small calls share no counter.
Streams and watches have their own pool, because clients give up a watch that is refused behind large puts.
A reset is `INTERNAL_ERROR`: `REFUSED_STREAM` makes grpc-go repeat a write, and `ENHANCE_YOUR_CALM` ends a watch for good.

## Large revisions

A watcher without `fragment` needs a revision in one response, or it loses events if it reconnects between two.
Splitting is therefore unsafe, and cancelling makes every large deletion a relist. The member instead reads the revision
twice in pages: once for its length, and once to send the bytes of one gRPC or JSON message. Watchers of one range share
the page index and, weakly, the pages. A compaction between the passes ends the stream, and the client resumes.

## What went wrong

Peak resident memory in 512 MiB, on a loaded 32-core machine:

| Case | Version | Result |
|---|---|---|
| 17 connections with 300 unread reads of 1 MiB | Reservation released before encoding, first attempt reserving 128 KiB | killed |
| | Reservation held until the response is charged, always at least 4 MiB | 445 MiB; 473-493 MiB without cgo |
| | The prefetch and the inline read skip values known to be large (they were most of 7.6 GB allocated) | 285-316 MiB without cgo |
| Replay of 600 MB after a wipe | The log's fixed read-ahead and queue of 64 MiB each, over up to 256 fetches | killed |
| | Both follow the budget | 388 MiB; 261-268 MiB without cgo |

With 20 GB in 2 GiB the first version was killed under load. It assumed that the C allocator takes a quarter more than
Pebble's 202 MiB. It took 355 MiB after 2 GB and about 670 MiB after 10 GB. The likely cause is that a freed memtable raises
glibc's mmap threshold, after which the arenas of many threads retain them. Three changes were made together, and were not
measured apart: a fixed threshold, `malloc_trim` while the excess is large, and a heap limit that subtracts the measured
memory outside Go.

Afterwards the memory outside Go was under 250 MiB in every sample. `BenchmarkContainer`, one run each:

| Limit | Data | Multiple of the reference load | Peak while loading | Under that load | In a restore after a wipe |
|---|---|---|---|---|---|
| 512 MiB | 100 MB | 0.1 | 216 MiB | 292 MiB | 154 MiB |
| 2 GiB | 20 GB | 0.14 | 927 MiB | 1,356 MiB | 1,180 MiB |

Latency and CPU with ample memory have not been compared with the previous version.

## Disks

Apply must not see free space, so the members use commands that already exist: a NOSPACE alarm with a reserved member ID,
and Compact. That needs no feature version. Whether all are short comes from the member records. One alarm for each short
member was rejected, because any alarm fails `/health` everywhere and refuses all growth.

The records take some hundreds of milliseconds, in which a fast writer can fill a small reserve. Each member therefore also
refuses its own growth below half of the reserve. Compaction alone frees nothing while writes are refused, because Pebble
compacts only under writes, so a short member compacts its tables itself.

Known gap: a crashed member that had space prevents the alarm for 35-70 s. The local refusal covers that time.
