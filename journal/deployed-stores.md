# Stores as they are deployed

Four faults were found with a proxy between members and the store. Each has a test in all three dialects.

## Credentials change

After 403 `AccessDenied` or `SignatureDoesNotMatch` for a cached token, no member asked its source for the valid one in 45 s.

| Option | Result |
|---|---|
| Add the two codes to the list that causes a reload | Rejected: each server and gateway has its own codes |
| The SDKs' caches | Rejected: they keep a rejected token, never read a file again, and let requests wait for the source |
| One cache that reloads after any denial, and at half of the remaining lifetime | **Chosen** |

A missing permission also causes reloads, so their interval grows from 1 s to 4 s. A first limit of 16 s would have delayed a rotated key for as long.
In simulated time, a source that takes 40 s for tokens of 2 minutes delays no request. While the source fails, the last credential is sent: the local clock may be wrong, and only the store can judge it.
Pasted values are trimmed. Where a library reads the value itself, the error names the cause: a byte order mark in an AWS file, or a padded `AZURE_CLIENT_SECRET`.

## A request can never succeed

Behind a gateway with a limit of 1 MiB, `init` passed, and one put of 1.1 MB stopped all members for 7 s.

| Option | Result |
|---|---|
| Learn the limit, split entries and chunks, and fail the put alone | Rejected as the only measure: each member may have another route, any member may claim any batch, and checkpoints need large bodies too |
| Write and read the largest entry, 19 MiB, in `init`, `restore`, `import`, `move` and `check-store` | **Chosen.** Any lasting failure refuses the store, because a gateway may also close the connection. |
| The same at each start | Rejected: too slow on a small link |
| One PUT of 4 MiB beside a member's self-test, which refuses only on "too large" | **Chosen** |

A limit that appears while members run at first still stalled all writes for each oversized one.

| Option | Result |
|---|---|
| A test PUT before each large write | Rejected: it doubles the upload, and misses an entry of many small writes |
| A peer message with the limit | Rejected: routes differ, and one refused claim for each member costs little |
| Each member remembers its smallest refused claim for a minute | **Chosen.** It halves claims of several batches, and drops a batch that is too large alone. A record of 512 KiB has a batch of its own. |

The writer gets the cause at once, as an unknown outcome, because a member with another route may commit the batch. A follower, which claims nothing, still times out.
Until a member knows the limit, a batch of many smaller records can exceed it, and they all fail. Closing every batch at 512 KiB would prevent that, at a cost for all clusters that was not measured.

A rejected chunk at first stalled the checkpoint, and so truncation, until the limit was raised. It now fails the checkpoint, and that member uses chunks of 512 KiB until its next start.
It uploads all files again once, and without the measurements of the rate control. A lower limit, or a manifest above the limit, still fails every checkpoint.

## A batch partly fails

With 1% of the keys failing, a repeated batch of 1,000 succeeds with probability 0.99^1000, or once in 23,000 attempts.
`PartialDeleteError` names the failed keys, and 3,000 keys then take fewer than 3,100 deletions.
A locked object fails forever, so the collectors skip a key after five refusals, if the store accepts the deletion of a vacant key. A sweep finds it again.
Without that probe, an outage would leave a backlog to the sweeps, which cover only 32 pages each. Pins are never skipped, because no sweep deletes them.

## The bucket is full

Each deletion needed a write first: a commit for a checkpoint, and a retirement record for entries. The collector waited for the commit forever, and status 403 made the message blame IAM.

| Step | Result by itself |
|---|---|
| `ErrFull`, for status 507 and the quota codes of Ceph, MinIO and versitygw | Names the cause |
| Give up proposals while claims are refused, and fall back to an empty retirement record | Frees the log only while the bucket is not above its quota |
| Delete expired retained checkpoints before their `Release` commits | Needs no write. In the tests it freed too little, because those checkpoints shared their files with newer ones. |
| A reserve of 1-16 MiB, as large as a checkpoint, deleted when no record can be stored | Frees the log of a bucket that concurrent uploads have pushed above its quota |
| Delete entries without a record | Rejected: after a crash, a stale member would pin the segment and take a deleted position for the tail |

The reserve was first left out, on the guess that an empty record would fit. One of three runs then never recovered: eight chunks were admitted at once, and the store refused even empty objects.
With the reserve, nine runs recovered from 128 KiB above the quota. In the next, all members exited: the repairer also calls `Reconcile`, which had begun to return `ErrFull`. Only the collector now uses that variant.

A bucket that is further above its quota than the reserve and the expired checkpoints together stays full until the quota is raised. So does one whose members have all stopped, because a start needs writes.
A starting member could delete the reserve, and that was rejected without a trial: it cannot tell whether others run, because their heartbeats fail too. A restart before anything is due for deletion
would then spend the reserve on new writes, and leave a bucket full that would have recovered.

Its test failed now and then, for two reasons. `verify` could run before members had restored the listing that the test itself deletes; it now waits for that. And the collector deleted a checkpoint's listing and its files in one batch,
which a store executes in any order, so `verify` once found a listed checkpoint without a chunk. That cause is inferred from the times in one log. Listings now go first, and 24 further runs passed where 6 of 8 pairs had failed.
