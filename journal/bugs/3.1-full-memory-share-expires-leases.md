# 3.1 Puts or waiting Lock calls made renewed leases expire

Status: fixed

## Found by

Independent testers (models) of access control and of coordination, and a model that reviewed their finds.

## How it showed

Large puts filled the request memory of a connection or host. The member reset its keep-alive stream and refused its logins, and 999 of 1,000 leases expired.

## Cause

Stream input above 2 KiB, new streams and logins were charged to the same shares as all other calls.

## Fix

A separate pool, the reserve (`budget.Client.Resize`), takes the charges of keep-alive streams, Unlock, Resign, LeaseRevoke and logins that do not fit their usual account, over gRPC and JSON. It has the usual shares for connections and hosts, and one call gets at most 1 MiB. Logins need no credentials, so they leave half of it. Renewals that wait for their handler no longer count as a stalled transfer.

## Cost

The reserve is a quarter of the memory for requests, and is empty until a share is full. The speed was not measured.

## Test

`TestLoginsRenewalsAndReleasesNeedNoSharedMemory` and `TestJSONRenewalNeedsNoSharedMemory` in `internal/api`, and `TestReserveIsBoundedAndLoginsLeaveAPartOfIt` in `internal/base/budget`.

## The same mistake in the log's intake

With 64 MiB of commands waiting for a position, the log refused a renewal, which ended its stream. A model found that in a review of the code; no cluster showed it. The renewal now stays in the queue, and is proposed again within 0.1 s. Test: `TestRenewalsWaitForAFullIntake` in `internal/api`.
