# Truncating the log

## Problem

Deleting a log object makes its position writable again. A member that wakes from a pause could get a 200
for a deleted position, or take a 404 for the tail.

## Options

| Option | Verdict |
|---|---|
| Long retention alone | A clock would decide safety. Rejected. |
| Check a floor object after each PUT and probe | Adds a round trip (20-80 ms) to each write and read. Rejected. |
| Keep a tombstone at every position | 8.6 million objects a day at 100 entries/s, and twice the PUTs. Rejected. |
| Pins as hazard pointers, tombstones only under a pin | One PUT, GET and DELETE per member and segment, off the request path. Chosen. |

## Decisions

- **A failed pin attempt is deleted again with every release for 10 minutes**, in the same request. The
  first version deleted it once, so a PUT that landed after that DELETE left a pin with no owner. A PUT
  that is later still costs one segment of tombstones, never safety.
- **The collector finds its starting point by bisection over `retired/`.** Listing that prefix costs a
  page for every 1,000 segments, or 3,000 pages after a year at full rate.
  15 requests suffice for 10,000 segments (`TestNewCollectorSkipsRetiredSegmentsInFewRequests`).
- **Collecting and sweeping are separate.** One algorithm that lists `log/` from its start on each pass
  is shorter, but it re-reads the tombstones of every member ever destroyed, every 10 s. Collection
  computes the keys instead, and the listing runs once in five retention periods.
- **An entry's age is the `LastModified` of its segment's last object.** The collector remembers when that retention
  ends, so waiting costs no request. A store clock that was ahead would stop it until that date, so a segment is also at
  least as old as the collector's first sight of a floor above it.
- **Holdback uses the durable position**, from which a member would restart, and ends when its record has
  shown no change for `--log-retention`. A heartbeat alone would let a stuck member hold the log forever.
- **One member collects at a time**, the newest checkpoint's author. That only saves requests.
- **An empty object outside a retired segment is damage.** Taking it for a tombstone would make a member
  restore in a loop.

## Pins of a crashed process

Up to 0.1.2 a member recorded its pins in its data directory, and the next start released them. A start on a copy of the directory
thus released the pins of a running member. Paused past a truncation, that member took a deleted position for the tail, and forked.

| Evidence that the owner has ended | Verdict |
|---|---|
| The directory's lock is free | It is free on a copy. |
| Also the same host name, boot ID and inode | A clone of the machine has all of them. |
| The owner's record is silent, or its port does not answer | A paused or partitioned process looks the same, and a clock would decide safety. |
| The successor takes over the pin and keeps it | Equal to never releasing it. |
| None: only the creating process releases a pin | Chosen. |

The price is that a crash with an intact disk now costs what a wipe did: about two segments of tombstones, 2,048 PUTs or one cent.
Of the rest of the directory, only a resumed checkpoint upload involves the bucket. Its objects are create-only and reused by checksum, so
two processes that resume one upload can cancel it but not mix their files (`TestCloneThatResumesRunningUploadDamagesNoCheckpoint`).

## The collector's pace

The collector of 0.1.2 spent four round trips on each segment. Positions a second in simulated time, with segments of 4 and a 50 ms store,
where the default PUT budget lets the log grow by up to 125:

| Collector | Positions a second | Requests for 20,000 positions |
|---|---|---|
| 0.1.2 | 20 | 20,013 |
| One LIST of ages, one of pins and one DELETE for each 1,000 positions; markers in order | 79 | 5,080 |
| The same with 32 markers at once | 1,667 | 5,080 |

Concurrent markers can leave gaps after a crash, and both the bisection and a member's test for truncation assumed that there are none.
"Retired" now means that a marker exists at or above the segment, which one LIST answers. A pin is still checked by a GET of its own segment's
marker, so the sweep writes that marker before it clears a segment (`BUG_LATER_MARKER_PERMITS_CLEARING` in the model). A collector of 0.1.2 would not, so markers
are written in order up to the position at which feature version 3 was seen. One marker for a whole step would save the PUTs, but a member of 0.1.2 on an
old disk would then pin a deleted segment.

## The sweep

It listed all of `log/` in one call, and the pins of each tombstoned segment in another. Simulated time and requests of one sweep, in the same setting:

| Dead members | 0.1.2 | Now |
|---|---|---|
| 300 | 31 s, 617 | 1.0 s, 20 |
| 3,000 | 303 s, 6,063 | 3.6 s, 72 |
| 10,000 | 1,009 s, 20,184 | 3.7 s, 73 |

A sweep now reads at most 16 pages of a rotation through the retired log, and 16 of its newest part, one page between two steps of collection.
Jumping over pinned segments would save only two of three pages for each death, and would miss the entries that a crashed collector left in them.
The price is that old garbage waits for the rotation: with 10,000 deaths and the default settings, about 45 days (computed).

## Registry cost

Seven idle members, at S3 prices of $5 per million PUT or LIST and $0.40 per million GET:

| Heartbeat / refresh | Dollars a month |
|---|---|
| 10 s / 10 s | 23.2 (computed) |
| 30 s / 30 s | 7.7 (computed) |
| 30 s / 60 s, chosen | 5.4 (computed; `TestIdleClusterStaysWithinRequestBudget` counts the requests) |

A member reports every 5 s once it has applied 100 entries since its last record, because those cost far
more. Discovery does not wait for a refresh: a new member writes its record, lists the others and dials them.
The price is that a killed member stays in an idle cluster's member list for up to 150 s.

## A start beside dead members and a recovery window

The ordinary start already listed only above the member's position. Two rarer paths did not. The comparison of applied entries, after a hash mismatch or a
repaired stop, listed all of `log/` in one call with one timeout. The search for data above a missing entry listed everything above it. Both now scan by page.
The first starts at the lowest position whose checksum is known and that a member could replay, and the second stops at its first entry.

`go test ./internal/replica/recovery -run - -bench Start -benchtime 1x`, in simulated time on a 50 ms store, with segments of 8:

| Dead members, retained entries | Empty disk | Own disk | After a mismatch | The same, first attempt |
|---|---|---|---|---|
| 0, 0 | 501 ms, 52 requests | 451 ms, 44 | 751 ms, 89 | 751 ms, 89 |
| 10,000, 0 | 501 ms, 52 | 451 ms, 44 | 751 ms, 89 | 2,051 ms, 113 |
| 10,000, 4 million | 501 ms, 52 | 450 ms, 44 | 751 ms, 86 | 8,601 ms, 249 |

The first attempt bisected the markers on every such start, and listed the 131,072 positions whose checksums a member can remember.
The dead members are emulated by their pins, tombstones and markers. Their records are not part of this measurement.
