# 1.35 One empty listing hides a stop report or a member

Status: fixed

## Found by

An independent tester (a model) of recovery.

## How it showed

With an empty listing of `stops/`, `verify` and `restore --from` passed, and a member served without acknowledged writes. With one of `members/`, the feature version was raised beside a member of 0.2.

## Cause

Both readers trusted one LIST, which MinIO answers with an empty page if it cannot open a directory. So did the search for witnesses among records and checkpoints.

## Fix

- After an empty listing of `stops/`, the key of each member that has a record is read.
- A running member repeats a listing of `members/` that omits the existing record of a live member, such as its own.
- The search for witnesses repeats an empty listing of the records or checkpoints once. It knows no key that it could read instead, so two wrong listings in a row still hide those witnesses.

## Cost

One LIST, and one GET for each record, at each start and each survey of the bucket.

## Independent check

An independent tester (a model) of the fix damaged one old stop report on MinIO, which then neither lists nor returns it. No member could start, although another one served.
The error of the new GET ended the search, and a report that the GET found counted as new at every reading.

Such a report now dates from its first reading, so a serving member supersedes it and later deletes it. MinIO fails that DELETE, so the report is overwritten first.
Without a serving member, a start waits. Tests: `TestUnlistedReportIsSupersededByServingMember` and `TestLoneMemberWaitsForUnlistedReport`.

## Test

`wronglisting_test.go` in `internal/replica/recovery`, and `TestEmptyListingHidesNoMember` in `internal/replica/registry`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Both earlier scripts pass. An unreadable stop report on MinIO blocked every start; that passes at 4fdfa56.
- The original case of an unlisted stop report passes on MinIO.
