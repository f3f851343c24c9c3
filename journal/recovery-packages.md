# Splitting recovery into four packages

## Problem

`recovery.Manager` had 27 fields and 112 methods in 18 files. Any of them could delete a database, replace the open state or change the member record.
The decision to delete a database was spread over several functions and a flag, which is how [bug 9.14](bugs/9.14-full-disk-deletes-last-copy.md) survived several fixes.

## Decision

| Package | Types | Owns |
|---|---|---|
| `datadir` | `Directory`, `AppliedEntries`, `CheckpointHashes` | Local files. One function deletes a database, and only a confirmed one |
| `audit` | `Auditor`, `Witnesses`, `StopReports`, `Arbiter` | Evidence. It returns a stop or a verdict |
| `restore` | `Database`, `CheckpointSource`, `Replayer`, `BacklogMonitor` | The open state, and the choice of its source |
| `maintenance` | `Collector`, `Repairer`, `Scrubber`, `StrayRecordCleaner` | Deletions in the bucket, and requests for checkpoints |

Each imports only those above it, and `maintenance` does not import `restore`. The linter enforces that.
Two calls would break that order, and are passed as functions: the arbiter's replay, and the deletion of stray records during a restore.

Serving during a download belongs in a second `CheckpointSource`. It will also have to keep `RestoringCheckpointID` in the member record, which `recovery.Open` clears.

## Options

- Package `recovery` remains, to build the components, run their tasks and classify a failure. Moving that into `Replica` was rejected without a trial, because it would enlarge another central type.
- The scenario tests run whole replicas, so they stay in `recovery`. Tests of one type are beside that type.

## Evidence

The digests of all log objects and answers of simulation seeds 1-150 are equal before and after the move. Changes of behaviour have their own commits.

## Wrong guess

While the readers moved to `logstore`, a GET replaced the listing with which a starting member looks for its last entry. A GET that hangs then blocked the start,
and `TestReplayOverrulesVerifiedWrongCheckpoints` failed in 6 of 6 runs. It is a listing again.
