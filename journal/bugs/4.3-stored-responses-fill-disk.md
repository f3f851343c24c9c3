# 4.3 Stored responses filled the disk outside the quota

Status: fixed from feature version 4

Since 0.4, [no member serves below feature version 4](../old-versions.md), or beside release 0.1 or 0.2. The tests below that did so are deleted.

## Found by

The project had recorded it.

## How it showed

Transactions with request IDs that read 1 MiB filled a disk of 512 MiB while the quota showed 1 MiB. The member stayed down.

## Cause

Each response of up to 2 MiB was stored for 10 minutes and counted nowhere. The disk alarm refused only puts, and an idle log never evicted the responses.

## Fix

Large responses count toward the quota. Beyond their part of it only the outline is stored, and a retry reads the rest from history. A transaction whose outline is itself large is refused before it applies. Refusing all of them was rejected on paper: a few failed compare-and-swaps would block the others for 10 minutes.

At every feature version, a member with an almost full disk refuses the writes that apply would not bound, advances an idle log so that responses are evicted, and reclaims their space. A tmpfs of 300 MiB that release 0.2 had filled served reads at once with the new binary, and puts when the responses had expired. A member that still runs out of space logs the size that it needs.

## Cost

More writes retain history for 10 minutes. That history is outside the quota: if it counted, one large response could stop all puts. The disk alarm bounds it. The speed was not measured.

## Test

`TestStoredResponsesAreBoundedAndStillRepeated` and `TestResponsesOfManyOperationsAreRefusedBeforeTheyFillTheQuota` in `internal/state`, and `TestAlmostFullDiskRefusesToStoreResponsesAtFeatureVersion3` in `tests/resources`.
`TestStoredResponsesOfRelease02FitTheDiskThatTheMemberNames` recovers a bucket of release 0.2.

## Independent check

An independent tester (a model) of the fix found a regression: with 90% of the quota in use, the responses of transactions that wrote nothing raised NOSPACE. Their limits now follow the part of the quota that other data leaves. `TestStoredResponsesDoNotExhaustAnAlmostFullQuota` shows it.

A second such tester found that this limit refused a transaction of 200 deletions during NOSPACE: its exception required that other data alone had exhausted the quota. It now holds whenever the quota is exhausted. `TestExhaustedQuotaAcceptsLargeTransactionOfDeletions` shows it.
Below the quota, a transaction of more than 128 operations with a request ID is still refused while the stored responses exceed the free bytes.

A third tester showed that such a transaction of deletions is refused again once a little of the quota is free. Exempting every transaction without a put was tried, and failed:
the responses of those that delete nothing then raised NOSPACE.

Stored responses now count toward the quota only up to half of what other data leaves. They cannot raise NOSPACE, so their limit is a quarter of the quota again, however much is free.
Data and responses together can take 1.25 times the quota. `TestAlmostFullQuotaAcceptsLargeTransactionsAndRaisesNoAlarm` tests it.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- Both `stored-responses-exceed-quota` cases pass. The case with a full disk was not run.
