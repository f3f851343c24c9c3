# Admitting a write before it is sent

## Problem

Each stream started with a window of 256 KiB, so a write had crossed the link before admission saw it. That caused two bugs:

- [10.42](bugs/10.42-repeated-writes-fill-links.md). The repetitions of refused writes displaced the log, and no budget in a client can bound a fleet.
- The end of [3.21](bugs/3.21-renewal-burst-outruns-cpu.md). grpc-go serves its writable streams in turn, so 3,000 puts of 10 KB preceded each renewal of their connection.

## The limit

Five members have one interface of 20 Mbit/s, or 2.5 MB/s, each. A committed byte reaches all five once, so the limit is just under 2.5 MB/s, and less by whatever else arrives.
The burst offers each member 1 MB/s. With three copies of each write, that alone exceeds its link.

## Design

A connection gets `SETTINGS_INITIAL_WINDOW_SIZE` of 2 KiB in two cases, and keeps it for 2 s after them:

| Case | Connections | An upload waits at most |
|---|---|---|
| A write of over 4 KiB waits at `log_space` on congested links. It lasts until 5 s after the last such wait | All, because the first write of an idle one would otherwise cross | As at `log_space` |
| 32 requests of one connection have been incomplete throughout two sweeps, or [two beside a keep-alive stream](bugs/39.1-large-puts-starve-renewals.md) | That one, with a window of its own | As a heavy caller. It waited in its client before, and must not fail now |

A longer `Put`, or `Txn` whose first 2 KiB show a write ([27.3](bugs/27.3-large-reads-wait-as-uploads.md)), then enters a fair queue with the length from its prefix, and gets its window when it leaves that. All other streams get theirs at once.
After its arrival the write passes the same gates as before.

The queue admits as many bytes as have passed `log_space` in the last 0.5 s, and at least 32 KiB. A connection's own queue allows for its round trip ([34.3](bugs/34.3-narrow-window-persists.md)). An upload counts from its admission until it passes that gate, or for 1 s, so a client that stops sending blocks nobody for longer ([27.2](bugs/27.2-paused-client-holds-upload-gate.md)).

| Option | Verdict |
|---|---|
| Pass `log_space` itself with the prefix | That gate looks at the level of the next batch, and so would admit the whole queue within one round trip. Counting the uploads under way leaves the log idle for that time. Not built |
| Withhold the connection's window | Renewals share it. Not built |
| A window of 0 | The length would be unknown, and every read would need a round trip. Not built |
| Count every released upload as throughput | **Failed.** Once `log_space` refused after 0.1 s, the short holds opened the window to 1 MB. Stock clients fell to 0.5-0.9 MB/s, and Go clients to 0.6 |
| **Count only those that pass** | Chosen |

## The protocol

RFC 9113, section 6.9.2, applies a changed initial window to the open streams, and lets their windows become negative. Section 6.9.3 obliges the receiver to accept what is under way.
So the member still enforces 256 KiB, and subtracts the difference only when it decides on a `WINDOW_UPDATE`. It needs no acknowledgement of the setting.
A request that completes while it waits in the queue runs, and can no longer be refused there.

grpc-go 1.83 computes each stream's quota from the current setting, and sends headers ahead of all data. The latter is how a member sees a client's backlog.

A throwaway build switched the window about every 1.75 s and refused a tenth of the uploads. Python's grpcio 1.51, Node's grpc-js and grpc-java 1.41 each sent 2,500-2,600 puts of 10 bytes to 600 KB, from 12 callers.
Each put succeeded or was refused, and none hung.

## Results

All processes shared four cores. The burst is 5 MB/s for 15 s, and the figure is the lowest rate of acknowledged writes in any 5 s of it, in MB/s. No run lost a lease or closed a channel.
The versions alternated, and the later one also has the other changes of that day.

| Clients | Before | After |
|---|---|---|
| 600 stock clients, 16 KB | 1.56 | 1.68 |
| 600 Go clients, 16 KB | 0.45, 0.22, 0.47 | 1.68, 1.57, 1.59 |
| 300 stock clients, 200 KB | 0.88 | 1.24 |
| 300 Go clients, 200 KB | 0.28 | 1.20 |

One stock client on 40 Mbit/s renewed 1,000 leases of 5 s, and kept 3,000 puts of 10 KB in flight. Before, all 1,000 channels closed in each of three runs, at 438-440 puts a second. After, none did, at 407-436.

Without congested links, one client in a closed loop, and builds that differ only in this mechanism:

| Puts a second, two runs | Without | With |
|---|---|---|
| 200 of 100 KB in flight, on 400 Mbit/s | 484, 493 | 500, 492 |
| 3,000 of 10 KB, with the processors and the memory for requests as the limits | 23,400, 24,100 | 22,400, 21,300 |

## Cost and limits

- A write above 2 KiB takes one more round trip while its connection has the narrow window. A refused one still costs 2 KiB.
- Writes of up to 2 KiB, and those over JSON, cross the link as before. So do those of up to 4 KiB, unless larger ones have started the limit. A reverse proxy receives the whole request, so only its link to the member gains.
- Go clients still repeat their waiting writes until their deadline, so writes were slow for 5 s after the burst, against 4-8 s before.
- Before the first sign of the overload, and for up to one sweep after it, writes cross in full.
- These refusals count in `tailrace_admission_refused_total`, but not in `grpc_server_handled_total`, because no handler has started.
