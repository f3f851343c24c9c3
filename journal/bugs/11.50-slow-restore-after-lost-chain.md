# 11.50 A resumed member retries a lost chain before it restores

Status: fixed. Found by an independent model's check of the mirrored log.

**Symptom.** Of 100 simulated seeds that empty a survivor while a member is suspended, 24 took over 10 s to serve again, and 11 over 20 s.

**Cause.** Each read of the lost chain had to fail ten times before it counted as unreadable, once in the log and twice more while the state was opened.

**Fix.** Once two checkpoints supersede such a chain, its reads are unreadable at once. None of those seeds takes over 10 s.

**Tests.** `TestMemberDoesNotRetryEntriesOfLostDispensableChain` in `internal/log/logstore/mirror`; `simulate -first-seed 30000000000 -seeds 100` prints the counts.
