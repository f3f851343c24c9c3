# Protecting the apply rules of released versions

A member replays logs of every feature version, so a change to an old rule makes it diverge from a checkpoint or from an older member.
With each version condition in `state` forced to its newest branch, the stored-data fixtures detected 8 of 63. The only other check ran
old binaries beside new ones, which ends for versions 1 to 3 once no member serves them.

| Option | Verdict |
|---|---|
| More fixtures from running members | Members avoid most limits, and cannot produce a chosen date or entry boundary. Each run takes 45 s. |
| Store only seeds and hashes | The generator and the encoder then become frozen too. |
| Keep a copy of the old applier for comparison | It shares `mvcc` and `auth`, so a change there moves both sides. |
| Store encoded commands, with a hash and a checksum of the results for each entry | **Chosen.** 50 logs, 1.7 MB, about 3 s on six cores. |

The packages of the old commits replayed the files: `cc6ec30` the 15 of versions 1 and 2, `04ffa0f` the 29 up to version 3, and `83d10da` all 50.
Every state hash was equal. The checksums of results are those of `83d10da`.

## What they detect

Each of the 66 uses of a version in package `state` at `83d10da` was forced to its newest branch, and then to its oldest.

| Logs | Detected of 132 |
|---|---|
| 160 random ones, each with its own mix of sizes, quotas, dates and users | 87 |
| 46 random ones, and a script for each version that reaches the limits | 103 |

More random logs did not help: they never had the right debt at a revocation, or a retry after a lowered limit.
The first script missed the rules for debt too, because each entry repays some. It now builds the debt anew before each command.

The other 29 were classified by reading the code:

| Count | Reason |
|---|---|
| 10 | Five conditions are outside apply: `Create`, manifests, and what a member proposes or answers. |
| 14 | No effect on hashes or results: another condition guards the same path, it only affects a cache, or no member proposes that command at that version. |
| 4 | The raise to 4 revokes permissions with an empty key. Only an import can create one, so no log can. |
| 1 | The residency of response buckets matters only beyond a million stored responses. |

The last five depend on unit tests.
