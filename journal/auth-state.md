# The auth state

## Problem

Each change copied all users and roles, recomputed the merged permissions of every holder of the role, and rewrote one record with everything.
With 3,000 users, 100 grants stalled apply for 6-8 s. Checking a lease scanned all its keys.

## Design

| Cost | Options | Choice |
|---|---|---|
| Copying the state | Mutable maps under a lock; trees that share nodes | Shared trees, because reads, watches and the token cache rely on immutable snapshots. |
| A grant to a role that all users hold | Merged sets for each user, built lazily; no merged sets | None. A check searches an interval tree of each role. Lazy sets need users × permissions of memory, and their rebuild has no bound that a meter could charge alike on every member. |
| Deleting a role that all users hold | An index of holders; IDs | Users hold role IDs, which are never reused, so no user changes. |
| Deleting a role with many permissions | One range deletion, which metadata lacks; later removal | Each later change removes 16 permission records. |
| A user with many roles | | At most 4,096, and the searches beyond 16 for one key are metered. Such a user's checks are slower than in 0.1.2. |
| A lease with many keys | | The scan seeks past each range that the user may write. It is not metered, because a cache that a restart empties skips it. |

The first change at feature version 3 converts the single record, which costs what every change cost before. A conversion at the settings command would have needed
a second one for restored clusters, which start with the single record that backups keep.

The old encoding has no IDs, so those in memory depend on when a member started. The conversion therefore renumbers through that encoding.
For the same reason a metered check never stops at the first role that permits it: the order of roles could differ between members.

## Results

`BenchmarkGrantToRoleOfAllUsers`, where the role also has one permission for each user: 52, 63 and 82 allocations with 300, 3,000 and 30,000 users, and two records each time.
Adding 4,000 users with their role took 13-15 s on seven members (`BenchmarkServices`), most of which the 4,000 hashes explain.

Still unbounded: during a deferred deletion, a lease check outside the user's ranges seeks once for each live key that lies between the deleted ones.
