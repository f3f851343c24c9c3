# 8.12 A test of the prefetch had a data race

Status: fixed

## Found by

The step `race` of `.ci/run`.

## How it showed

`TestEntriesArePrefetchedOnce` failed once under the race detector. 3,000 repetitions reported it again.

## Cause

The test read the decoder's map without its mutex while the prefetch tasks wrote to it. The product always takes the mutex.

## Fix

The test waits for those tasks first. Its assertions are unchanged. The other tests that read the map start no task, or wait.

## Cost

None.

## Test

That test, with `-race`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- The changed test is as strict: its assertions are the same, it passed 500 runs with `-race`, and it failed 20 of 20 once the check for a prefetched batch was removed.
