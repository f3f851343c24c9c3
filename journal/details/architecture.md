# Architecture

## A write

1. The member adds the command to its open batch.
2. Once per interval, a member with something to write opens the next position, and all members send their
   batches for that position to each other. An idle cluster opens a position at once.
3. Up to five *racers*, spread over the zones and chosen per position by rendezvous hashing, each PUT an entry with
   all the batches. The store accepts one. The race hedges against a slow PUT, a lost PUT and a dead member.
4. The winner announces which batches the entry holds. The others rebuild it from memory and check its checksum.
   The store may show an entry before it answers the winner, so busy members also read its first 75 bytes, which identify the claim.
5. Every member applies the entry once all earlier positions are known. The origin answers its clients.
   A [large deletion](storage.md#large-deletions) takes effect at once, and later entries write its rows.

Positions overlap in time, so a write waits for about one PUT. Failures take the same path:

| Event | What happens |
|---|---|
| A PUT times out, or fails with 409 or 5xx | The position is claimed again until it is occupied, then fetched |
| A batch misses its position | The next racers carry it. Apply skips a batch that it has seen |
| All racers of a position die | The next members in hash order claim it, 20 ms apart |
| A proposal is late or lost | The member asks a racer for the batch while the PUTs are in flight |
| An announcement is late or lost | The member fetches the entry. Two members repeat the announcements of a peer whose messages have been late |
| One member's proposals are usually late | Racers stop waiting for them, and the member stops racing |
| A member's GETs take 12 ms longer than the median | It stops racing |
| The link between two members fails, in one direction or both | A third member forwards their messages, within half a second |
| Groups, or single members, cannot hear each other | They [take turns](#groups-that-cannot-hear-each-other) |
| The store answers one member with 503 | That member stops racing, and writes through its peers |
| The store answers most members with 503 | All lengthen the interval by the median slowdown, and shorten it as requests succeed |
| A member cannot reach the store | It writes through its peers, and asks them for the entries that it lacks |
| The store answers a member's GETs but fails its PUTs | It leaves the races to its peers, and tries again every 5 s |
| Most peers take more than 10 ms to answer an opening | At most four members race, at a shorter interval |
| The racers' uploads would exceed 96 MiB/s | Fewer members race, but at least two |

`--put-budget` (250 a second) is divided between racers and positions: the more that the store's latency varies, the
more members race for fewer positions. A store at 20-80 ms gets five racers every 21 ms, one at a steady 30 ms
two every 9 ms, and one at 5 ms a single racer every 4.3 ms. Retry delays follow the 95th percentile of recent store latency.
Token buckets bound retries and repeated GETs, so a fault raises the request rates to at most 1.5 times the budget, which
for GETs is four times `--put-budget`. The first GET of each position is exempt, so that replay is not slowed. The [checks of `cluster.json`](storage.md#checks-of-the-store) can [exceed that bound](../../README.md#known-issues) in a partition.

### Groups that cannot hear each other

A member that sees entries from outside its group adds a schedule hint with the group's ID to its own. From 16 entries with writes
a second, each of G groups claims every G-th position, even if it has nothing to write, and polls the others' positions.
The groups share no clock: each publishes how long it waits for the others' entries, and shifts its turns until the waits are equal.
Any member fills an overdue position. A group loses its turns after about half a second without an entry, or 5 s without a write.

At a lower rate, in the first second or two, and with more than 16 groups, a group instead claims ahead of the tail by a lead
that grows with each lost race.

| Seven members, a simulated store at 20-80 ms | The healthy members' write p50 / p99, ms | PUT/s | GET/s |
|---|---|---|---|
| No fault | 56 / 89 | 235 | 1,063 |
| One member is late, loses one link, or gets 503 | 55-56 / 88-90 | 235 | 948-1,081 |
| One member is cut off, or groups of three and four | 86 / 120-124 | 234 | 1,333-1,664 |
| All members are cut off | 123 / 196 | 180 | 990 |

`go test ./internal/log -run '^$' -bench PeerFaults/before -benchtime 3x` prints these figures.

### More than seven members

Seven members, spread over the zones, form the *core* and work as above. Each other member is a *follower*, and exchanges messages only with one
*parent* in its zone and with its own followers. A parent has up to 10, 5 or 3 of them, depending on how quickly the log grows.

1. The parent tells its followers of each opening, and when it will next send batches.
2. A follower cuts its batch so that it arrives just before then. No racer waits for a follower.
3. The parent passes down all batches while the PUTs are in flight, and then the announcement.
4. The parent is also the follower's [prober](#a-read), and spends its share of the GET budget.

There is nothing to configure, and no promise depends on a role. Every member starts in the core, and leaves once it hears seven others that are healthier, even out the zones better, or have lower IDs.

| Event | What happens |
|---|---|
| A parent does not answer | Its followers attach to another within about 0.15 s, or later while many batches are queued, and send their batches again |
| A core member dies, or cannot claim for a second | A follower joins the core |
| No parent answers | The member joins the core after about half a second. Members that are cut off together form a core of their own, and take turns with the other |

Connections that carry no message go dormant. A member reads the records of eight healthy members at each refresh, in turn, and all others; the listing shows who is alive.
[Sizing](sizing.md) has the measurements.

## A read

A default read waits for proof that some position was still vacant after the read arrived, and is served once
the position below it is applied. All waiting reads share each proof, and take the first of these:

| Proof | Source |
|---|---|
| Probe | A GET that the member sent after the read arrived returns 404 |
| Token | An entry holds a batch that the member cut after the read arrived |
| Shared probe | A peer, the *prober*, has either proof from after the member's request reached it |

A stale (`serializable`) read is answered from local state at once.

**Aiming.** A probe of the position after the last open one makes the read wait for every PUT in flight. If the store
answers GETs sooner than PUTs, probes instead ask for the lowest open position that is probably still vacant.

**Sharing.** Probes may use 3.3 GETs a second for each PUT of `--put-budget`, in equal shares. A member whose reads use up
its share offers to probe for the members with higher IDs. Each takes the lowest offer that saves more time than its round trip costs,
leaves its share to that prober, and asks it for a proof up to once a millisecond. It still sends a few probes a second, to measure the store.
A request has a random ID, so its proof cannot serve another process of that member.

| Event | What happens |
|---|---|
| The prober dies, pauses or loses the store | Members probe for themselves after about one GET's time, until the next one offers |
| The links are slow, the load is light, or entries come from members that cannot be heard | Each member probes for itself |
| The prober's 404 lacks a valid pin or a [checked tail](storage.md#checks-of-the-store) | It is not passed on |
| A proof names a position that the member knew to be occupied | It is ignored |

## Serving clients

Members have their own gRPC server transport, on `golang.org/x/net`'s HTTP/2 framer. A waiting KV call holds no
goroutine. Responses are written first. Watch events follow, one write for each connection, spaced over up to 20 ms so that they do not delay the log's messages.
While half of the processors are in use, the responses to reads are spaced too, and so share writes.
On Linux, while 128 or more calls wait and half of the processors are in use, it reads all sockets once every 2 ms instead of waking for each request.
Watches are indexed by key and interval, and large responses share each event's encoding. A slow watcher
falls back to reading history, so it delays neither apply nor other watchers. Watchers with the same range and options share each read of history.
Every call passes one admission controller. In [overload](overload.md) it makes calls wait, fairly between clients, for the CPU, the link, the log or apply.

## Truncation and restore

Deleting an object makes its position writable again, so members pin the segments that they use, and a segment
is deleted only once it is retired and has no pin. A member that falls behind the retained log, or whose disk is
empty or damaged, downloads a checkpoint and replays from there. [Storage](storage.md) has the details.
The commands that [undo mistakes](recovery.md) replay in the same way. They hold no pin, and confirm after each read that its segment is not retired.
