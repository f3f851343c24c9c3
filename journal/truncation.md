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
- **A pin that cannot be recorded on the local disk is taken anyway.** The record only saves tombstones.
- **The data directory is locked before recorded pins are read**, or a second process on the same
  directory would release the pins of the first.
- **The collector finds its starting point by bisection over `retired/`.** Listing that prefix costs a
  page for every 1,000 segments, or 3,000 pages after a year at full rate. Collectors retire in order, so
  14 GETs suffice for 10,000 segments (`TestNewCollectorSkipsRetiredSegmentsInFewRequests`).
- **Collecting and sweeping are separate.** One algorithm that lists `log/` from its start on each pass
  is shorter, but it re-reads the tombstones of every member ever destroyed, every 10 s. Collection
  computes the keys instead, and the listing runs once in five retention periods.
- **An entry's age is the `LastModified` of its segment's last object**, one LIST for each segment. The
  collector remembers when that retention ends, so waiting costs no request.
- **Holdback uses the durable position**, from which a member would restart, and ends when its record has
  shown no change for `--log-retention`. A heartbeat alone would let a stuck member hold the log forever.
- **One member collects at a time**, the newest checkpoint's author. That only saves requests.
- **An empty object outside a retired segment is damage.** Taking it for a tombstone would make a member
  restore in a loop.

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
