# Serving only from feature version 4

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
