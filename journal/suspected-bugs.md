# Suspected bugs

Before release 0.3, the project's own records named 17 suspicions without a case. Independent testers and fixers (models) then ran them, on real processes unless stated.
Most are single runs on a loaded machine, at commit `6d0d7c5`. A bug's file has its present status.

| ID | Suspicion | Run | Verdict |
|---|---|---|---|
| 9.1 | A member without peers fills an entry that was deleted within 3 s of its commit | A deletion directly after the acknowledgement | Bug [1.28](bugs/1.28-deleted-new-entry.md) |
| 9.2 | A process whose pin was deleted, or one from a memory snapshot, trusts a truncated position | 12 pauses of 7-11 s, with the pins deleted and the position truncated | Not reproduced. Not run: a truncation within 3 s, and a memory snapshot. |
| 9.3 | A fork's entry or log, copied into the prefix, is served as history | One entry, entries beyond the tail, and a whole log | Entries: not reproduced. A whole log: bug [9.3](bugs/9.3-whole-log-of-fork.md). |
| 9.4 | A checkpoint with a damaged reused or mutable file is verified. A diverged member serves for 10-90 s. | A damaged chunk; a flipped bit in a MANIFEST; a fork's `state/` copied in | Bugs [1.36](bugs/1.36-verify-wrong-about-damage.md), [1.26](bugs/1.26-checkpoint-does-not-open.md) and [9.4](bugs/9.4-diverged-member-serves.md) |
| 9.5 | Members of 0.1.2 lose writes on a copy or a deleted prefix. An outdated import file reuses revisions. A restore from a replica lacks the newest writes. | All four | Copy, and a replica without its newest objects: bug [9.5](bugs/9.5-copy-and-lagging-replica.md). Deleted prefix: bug [6.27](bugs/6.27-old-member-damages-new-cluster.md). Import: bug [6.18](bugs/6.18-outdated-import-file.md). Replica with a hole: bug [6.19](bugs/6.19-replica-hole.md). |
| 9.6 | A request ID applies twice after a date jump below feature version 3. A restore reuses revisions if the store's clock is behind. | Date jumps before a raise; restores with the date 30 s and a day behind | Bugs [2.17](bugs/2.17-request-id-twice-after-raise.md) and [6.17](bugs/6.17-restore-with-date-behind.md). Later runs reproduced neither, but did not cover the rest of 2.17. |
| 9.7 | A changed error text makes mixed members diverge, because apply charges a stored refusal by its length | `TestReleasesGiveEqualResponses`: 0.2 and the present build on one log; `tests/compatibility` with two changed texts | The tests missed both changes: bug [9.7](bugs/9.7-changed-refusal-text.md) |
| 9.8 | An import by 0.1.0 keeps empty-key permissions. A copy of the bucket passes as a peer. Wrong logins starve first logins. A revoked certificate keeps its connections. AuthStatus ignores an invalid token. Inverted ranges pass where etcd denies them. | All six, with 200 connections of wrong logins and 30,000 requests compared with etcd | Empty keys: bug [5.12](bugs/5.12-empty-key-permissions.md). AuthStatus: bug [5.8](bugs/5.8-auth-status-invalid-token.md). Logins: a documented limit. The other three [break no promise](#98-three-parts-that-are-no-bugs). |
| 9.9 | A failed `concurrency.Mutex` call leaves its caller as the owner, as does a Lock whose member is killed or restores | 2,000 attempts; 300 canceled calls, also on etcd; a killed member; a member that restores | Bug [9.9](bugs/9.9-failed-lock-stays-owner.md) |
| 9.10 | All members stall on costly requests below feature version 3, tombstones and unmetered work, keys above 32 KiB, or a peer cut | 600,000 keys; 300 keys of 500 KB; a cut among 5 members | Costly requests: a documented limit (timeouts of 7 s). Peer cut: slowness only (0.44 s). The others: not reproduced. Not run: tombstones at version 3 or with 10 million keys. |
| 9.11 | Stalls from unread large responses, watches and history, a member without the store that is 256 entries behind, overload with followers, or blob rewrites | All five; 10 members at 34 MB/s; 1.4 GB written over 200 MB | Responses: bugs [4.14](bugs/4.14-slow-writer-holds-response-memory.md) and [4.17](bugs/4.17-large-read-waits-for-slow-client.md). Watches: bug [4.16](bugs/4.16-slow-watcher-holds-response-memory.md). Member behind: a documented limit. Followers: slowness only (0.8 s). Blobs: not reproduced, at 1/60 of the original rate. Not run: 35 members on real links. |
| 9.12 | A wiped member of 20 GB takes 441 s where 0.1.2 took 71-140 s, and a wipe of all stops writes for 74 s | Wipes at 1 GB | Slowness only: 5.7-7.2 s against 4.2-5.1 s. Not run: 20 GB. |
| 9.13 | Rebalancing ends an idle watch as compacted. A crash delays NOSPACE. The proxy's memory has no bound in an outage. | 20 idle watches; SIGKILL on a disk of 400 MiB; 1,000 puts a second in an outage | Bugs [7.14](bugs/7.14-move-ends-idle-watch.md) and [7.23](bugs/7.23-proxy-memory-in-outage.md). NOSPACE: slowness only (30 s; the disk did not fill). |
| 9.14 | A full disk deletes `diverged/`. `verify` exits with 0 although the recovery window lacks an object. The cut-over fences nothing. `export` drops users and roles. | All four | The first is bug [9.14](bugs/9.14-full-disk-deletes-last-copy.md). The others are documented limits: `verify` and `export` name what is missing. |
| 9.15 | Simulated members do not stop within 5 s of a double win | Simulation: 1,941 seeds before a fix in 0.2, and 17,800 after it | Bug [9.15](bugs/9.15-unnoticed-double-win.md) |
| 9.16 | A wrong record or stop report blocks a start. `ENOMEM` ends a member. A crash in a very large deletion forces a restore. Pebble panics under disk faults. | Both objects; 10 trials each of `ENOMEM` and `EIO`; 6 kills in deletions of 600,000 keys | Blocked start: intended, and it names the object. `ENOMEM`: bug [1.37](bugs/1.37-failed-stat-ends-member.md). Restore and panic: not reproduced; [1.11](bugs/1.11-pebble-panics.md) has panics that another tester found. |
| 9.17 | Keep-alive channels close in outages from two thirds of the TTL. A refused login ends a watch. Below feature version 3, TTLs and failed Locks keep their old faults. | An outage of 12 s with a TTL of 15 s; a killed member under 1,200 waiting puts | Bugs [3.12](bugs/3.12-short-outage-ends-keep-alive.md) and [3.14](bugs/3.14-refused-login-ends-watch.md). Below version 3: no run is recorded; the Locks are a documented limit. |

## 9.8: three parts that are no bugs

- **Inverted ranges** hold no key, so nothing is read or changed, and the caller needs permission on `key`. `docs/etcd-compatibility.md` has listed the difference since the tester's run.
  By the source of etcd 3.7.4, its denial comes from the pruning in `intervalNode.visit`, and so depends on the shape of its tree of permissions.
  It allows such a range to a user with one permission that covers `key`. A check that denies all of them would refuse requests that etcd serves.
- **A revoked certificate** keeps its open connections. `docs/security.md` promises only that replaced TLS files apply to the next connection.
- **A copy of the bucket** holds the CA and the token key. `docs/security.md` calls read access to the prefix full access to the cluster, and the proof of the prefix a guard against mistakes.
  A real member on a copy is refused. A forged peer was not run.
