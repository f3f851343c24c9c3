# Serving only at recent feature versions

## Problem

Thirty cases in the 77 known issues of release 0.3 existed only below feature version 4, or beside a member of 0.1 or 0.2.
Apply rules are frozen once released, so none could be fixed. The server had about 29 conditions for these versions, and the manual about 4,100 words.

Zero settings selected version 1, so about 545 unit tests and the benchmarks of apply ran rules that no new cluster used.

## Options

| Option | Result |
|---|---|
| Keep serving every version, and warn | Every fault stays, and each later change is written for five rule sets |
| Refuse to open a cluster below 4 | Breaks the rule that data of any release opens. A bucket of 0.1 would need a binary of 0.3 for ever. |
| Raise to the newest version automatically | The last upgraded member would end rollback without anybody's decision |
| **Replay, raise to 4 automatically, and leave 5 to the operator** | Chosen. Release 0.3 has version 4, so rollback to it stays possible. |

The cost is that a rolling upgrade from 0.1 or 0.2 must pass through 0.3.

## Design

- `Replica.WaitReady` already gated serving, lease expiry, checkpoints and collection. It now also waits for version 4, so none of these needs a branch.
- The raise is the existing `Settings` command with `ExpectedSettings`, so 0.3 applies it. With authentication on, the loser of two concurrent raises fails
  authorization instead of the comparison. The member therefore checks the version, and not the error.
- The record of a killed old member blocks for 90 s, however old its date is, because a date cannot show that the member is dead. That is downtime,
  so `/readyz` names the blockers, and `--assume-old-members-stopped` skips the check. A wrong override stops the old member at the raise, and loses nothing.
- A waiting member can fill holes in the log beside 0.1.2, so the writer of entry format 1 stays. So do all decoders and all old apply rules.
- `state/migrations.go` has one row for each conversion, with its form for a raise and for `Create`. Before, a restore at version 4 kept permissions that the raise revokes.
- `state/rules.go` is the only file of the package that compares versions. Each rule has a name, so a call site says what differs.

## What went wrong

- With version 5 as the default, 14 tests of `state` failed, and 4 of `api`. They assumed old rules or had incomplete fixtures. None showed a fault of the product.
- The fixture of 0.1.1 has the record of a killed member. Three tests waited 90 s for it and timed out. They now use the override.
- With the raise to 5 among the faults, 3 of 700 simulated seeds failed, and after one correction 3 of 1,500. Both times the oracle lacked a rule: a raise during a forward
  jump of the date keeps refusing request IDs below the floor that the jump has set. Only refusals result. After a raise to 5 they last 10 minutes.
- A converted test showed an empty member serving without a deleted entry. That member was of 0.1.2: added members inherit the cluster's first executable.

## Ending version 4

4.23, 1.49, 1.55, 1.60, 11.5 (no failover period for leases beside 0.3) and 11.74 (the expected failures of 1.60) existed only at version 4 or beside 0.3.
Release 0.4 has version 5, so the same mechanism ends them and keeps the rollback: `MinServingFeatureVersion` is 5. A rolling upgrade from 0.3 passes through 0.4.

Changing the constant was not enough:

| Problem | Solution |
|---|---|
| From version 4, a `Settings` command with `ExpectedSettings` needs the root role, so a cluster with authentication would never serve | The raise is proposed as root, like the disk alarm |
| Apply refuses the raise to 5 while a wrong date would refuse UUIDv7s for over an hour. The corrector of the date ran only on a serving member, and has no effect below version 3. | Each raise passes version 4, and the waiting member runs the corrector after such a refusal. `/readyz` names it. |
| At version 1 or 2, the raise's own entry evicts all request IDs untracked. With the store's date far ahead of the host's, the fixtures of 0.1 then never served. | A `TimeCorrection` of 1 ms limits the untracked range to the date of the last served entry, which bounds every accepted ID whichever clock is right |

For the last one, omitting the host's date from the raise would never wait. But if the store's date was the wrong one, UUIDv7s would be refused until that date.
A member still waits while a clock is wrong by over an hour: [41.1](bugs/41.1-raise-refused-with-correct-clocks.md) lists the states.

The wait is now downtime, which decided [6.34](bugs/6.34-reused-peer-port-blocks-raise.md) and [6.40](bugs/6.40-raise-after-date-step.md).

Deleted: the API's host clock, the lease tick that was left to members of 0.3, the lease limit derived from a record of 0.2, the import's rule for disputed dates at version 4, and the variants of tests at version 4.
The log's identity checks below version 5 and the corrector stay, because a waiting member commits the raise under those rules.
The simulation still starts half of its clusters at version 2 or 4, but no client is served there, so it no longer reaches a `TimeCorrection`. `tests/identity` and `internal/replica/recovery/upgrade_test.go` do.
For the same reason it cannot reveal three planted bugs in code that still runs during a raise. Each was planted again, and fails a unit test:

| Planted bug | Test |
|---|---|
| `skip-identity-proof` | `TestResponseWaitsForProofOfEachBatch` |
| `skip-identity-check-before-upgrade` | `TestWriteWaitsForIdentityCheckBeforeTheRaise` |
| `name-predecessor-before-upgrade` | `TestEntriesNamePredecessorsFromFeatureVersion3` |

The simulation's oracle took the user of a command for the label of a client's call, and reported concurrent raises by root as one call applied twice.

`TestRollingUpgradeUnderLoad` from 0.4 ran three times, with seven members, the store and the generator on four cores. No run had a wrong answer or an expired lease.

| Initial version | Log | Load | Result |
|---|---|---|---|
| 5 | One bucket | 0.02x, 4,000 clients | Passed; write p50 83 ms |
| 4 | Mirror | 0.02x, 4,000 clients | **Failed**; write p50 311 ms. 20 s after the upgrade began, with two members upgraded, all peer links were cut. All seven lagged by 3 s, and 28 of 140 keep-alive channels closed. |
| 4 | Mirror | 0.005x, 200 clients | Passed, with the same fault at another step; write p50 193 ms |

A shortage of processors is the likely cause of the failure, but no run on a larger machine has confirmed that.
