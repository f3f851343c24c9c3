# 2.10 Failed Lock calls left their key

Status: fixed

## Found by

Independent testers (models) of coordination and of upgrades; the project had recorded the password change.

## How it showed

The key blocked the lock until its lease ended: after 400 calls with one lease had failed, after a raise to feature version 3 while a call waited, and after a password change during an outage.

## Cause

Apply drops a withdrawal that would open a 65th run of withdrawn versions, and the member did not notice. A call read the feature version only at its start.
The cleanup of a put with an unknown outcome used the caller's token.

## Fix

The member checks that its withdrawal was recorded, and repeats it with a growing interval for about 17 minutes. That needs no new feature version, and a higher limit would only have moved the fault.
The time is bounded because calls that succeeded can fill the runs for as long as the key exists. The feature version is read at each step.
The cleanup names the user without a token: its commands change no key, and apply still checks the user's permission.

## Cost

One local read for each withdrawal.

## Test

`TestKeyGoesAfterManyCallsFailOutOfOrder`, `TestKeyGoesAfterCallsFromBeforeAndAfterTheRaiseFail` and `TestPutWithUnknownOutcomeIsWithdrawnAfterPasswordChange` in `internal/api`.
