# Joining reads and events into fewer packets

## Problem

In the [growth run](growth-target.md) the machines' network ended at 40,000-50,000 packets a second, and a member sent two packets for each call.
The guess there was that the second one acknowledges the request. **It was mostly wrong:** only 18% are acknowledgements, and the rest are watch events.

## Where the packets come from

One member had its own network namespace, behind a router with veth pairs, an MTU of 60,000 and CUBIC. It served half of a member's share at the full rate of each connection:
570 connections, each with 15 default reads, 0.67 writes and 25 events of 1 KB a second. All processes shared four cores. The counts are the sockets' own, from `ss`, in thousands a second. Each row is one run.

| Clients, before | Sent: data | Sent: acknowledgements | Received: data | Received: acknowledgements |
|---|---|---|---|---|
| `tailrace bench` | 17.0 | 3.6 | 9.2 | 9.1 |
| The same with TLS | 16.6 | 3.6 | 9.2 | 8.8 |
| Stock `clientv3` | 16.7 | 6.9 | 16.9 | 6.2 |
| The same with TLS | 15.1 | 5.9 | 14.5 | 5.5 |

- The 17,000 are 9,000 responses and about 8,000 packets with only events.
- Only 700 of the acknowledgements come from the timer of 40 ms. But each expiry takes the socket out of the kernel's interactive mode, and the next request is then acknowledged as it is read.
- A stock client sent 7,700 more: a bandwidth ping with a `WINDOW_UPDATE` after every second packet. Half of those needed an acknowledgement.
- With two peers, the peer links took 0.6 each way, and the store 1.0 and 1.4. Their rate follows the log's positions and bytes, not the calls.

## The limit

Each request is a packet, and the member cannot change that. Linux acknowledges it within 40 ms, or at once if a second one is read.
At 16 requests a second that forces about 11 packets a second on each connection, which could carry all of its output.
So the limit is 6,300 packets sent, and 15,500 in both directions before any acknowledgement of the clients, against 20,600 and 38,900.

With an MTU of 1,500 the 26 MB/s need 18,000 frames anyway. Joining then saves only the work for each write and each acknowledgement.

## Options

400 connections with a fixed delay, no limit on the link, and one run each. Times are p50 / p99 in ms. Writes had 70-71 / 88-90 in every row.

| Reads and events wait | Sent: data, acknowledgements | Received | Both | Read |
|---|---|---|---|---|
| Not at all | 12.0, 2.6 | 12.9 | 27.6 | 69 / 88 |
| 35 ms | 6.4, 3.5 | 10.9 | 20.7 | 97 / 122 |
| 35 ms, or until the next request arrives | 7.4, 2.7 | 11.6 | 21.7 | 90 / 121 |
| 80 ms | 3.9, 4.8 | 9.5 | 18.2 | 121 / 166 |
| **80 ms, with `TCP_QUICKACK` cleared before each read** | 3.9, 3.7 | 9.4 | 16.9 | 122 / 166 |
| That, or until the next request arrives | 5.6, 2.1 | 10.7 | 18.4 | 98 / 162 |

Writing when a request arrives replaces an acknowledgement by data, which the client then acknowledges. It trades packets for latency about as a shorter delay does, so it was not kept.
Leaving input in the socket would save further acknowledgements, and [has failed before](socket-polling.md#acknowledgements).

**Bandwidth pings** are now answered after 16 KiB or within two sweeps, instead of with the next response. A sample below 43 KiB cannot grow grpc-go's window. This holds at any load.

## When to wait

| Signal | Verdict |
|---|---|
| The rate of packets | It would add the delay on a network that has room. Not built |
| The kernel's round trip, or the age of unacknowledged output | Both include the client's delayed acknowledgements, and so cannot show a queue of 5 ms. Not built |
| **A ping on 48 connections in each sweep, in a packet that is sent anyway** | The median host's round trip above the connection's own minimum ([27.1](bugs/27.1-distance-behind-proxy-counts-as-queue.md)). Loopback is exempt |

The delay is proportional to the queue, so a queue that joining cannot remove costs a bounded multiple. A client or member without CPU time looks like a queue too, and fewer packets also help there.
With a factor of 8 the queue settled at 9 ms and the delay at 48 ms, and writes had 85 / 116. With 16 they had 82 / 116.

**The first version tolerated a queue of 3 ms at any load.** On seven VMs it removed the failures of one member's share of 40,000 services, but it also engaged at the reference load, on six members.
Reads then took 88 ms instead of 67 at p50, and writes gained nothing. Below 36,000 reads and events a second a member now tolerates 20 ms.
The saving for each connection is the same at both loads, so it could not tell them apart.

Only the responses to reads, and watch responses with events, wait. Any other frame sends them along, and so do 16 KiB of output. A stale read that is answered on arrival does not wait.

## Results

570 connections as above, behind a router that passes about 30,000 packets a second in both directions together (`tc tbf` with an overhead of 30,000 bytes a packet, and a queue of 100 ms).
Three alternating runs; the later build also has the other changes of that day. No run had an error or a wrong answer.

| | Packets sent; received | Write | Read | Event |
|---|---|---|---|---|
| Without a limit, before, one run | 20.6; 18.3 | 70 / 87 | 69 / 86 | 74 / 93 |
| Before | 14.3-14.4; 13.2 | 377-397 / 451-487 | 348-360 / 414-447 | 348-360 / 414-451 |
| After | 11.8-11.9; 14.5-14.6 | 100-116 / 166-211 | 139-154 / 205-256 | 139-152 / 207-252 |

Half a share is below 36,000 messages a second, so these runs tolerate a queue of 20 ms. With 3 ms, writes had 82 / 116 and reads 124 / 172, in one run.
At 22,000 packets a second the queue stayed full even at the longest delay: writes had 393 / 467 against 696 / 1,311, and events 406 / 483 against 2,359 / 10,617, in one run each.

400 stock clients without a limit sent 14,100 packets a second instead of 17,200, and received 16,000 instead of 17,400, at the same latency. That is the gain of the later answer to their pings, in one run.

## What stands in the way

A delay of 80 ms leaves 16,900 packets of 27,600 for 400 connections, where the limit is about 11,000. Of those, 6,600 are requests, 3,700 the member's acknowledgements and 2,800 the clients'.
On the VMs the received packets are now the larger part. Only a client that joins its requests, or the proxy, can reduce them.

## The input path on a saturated processor

One member on one core was offered 110,000 default reads a second on 570 connections, and answered 88,000, at 11 µs each. One profile of 5 s, with joining active:

| Work | Share |
|---|---|
| `recvfrom`, with the acknowledgements that it sends | 19% |
| Clearing `TCP_QUICKACK` | 4% |
| HTTP/2 frames and headers | 12% |
| Decoding and admission | 14% |
| The read and its response | 22% |
| Socket writes | 8% |

Lookups in the map of a connection with over 14 open streams are 8%, within those rows. They are cache misses, which would move to the insertion and deletion that follow, so nothing was changed.
