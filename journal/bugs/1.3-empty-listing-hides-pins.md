# 1.3 An empty listing hides the pins

Status: fixed

## Found by

An independent tester (a model) of the dependencies.

## How it showed

After one failed `open`, MinIO answered a LIST of `pins/` with status 200 and no keys. The collector deleted a pinned segment, and a delayed put was acknowledged there and lost.

## Cause

An empty answer was proof that no pin exists, and the pin was all that protected a delayed request.

## Fix

- A listing of the pins counts only if it reaches the collector's own last pin.
- `IsRetired` also reads the segment's marker with a GET, and so does each survey.
- A store can still omit one key, so members no longer rely on the pin alone. If the tail check has expired since a position was opened, a win or an entry there
  counts only after a GET has shown that the segment has no marker. A 404 from across such an expiry is not the tail.

The second defence rests on time: it needs a `--log-retention` of 10 s or more. A sentinel object in each pin directory was considered and rejected: it shows no omitted key either, and release 0.2 would take it for a pin.

## Cost

One GET for each survey and each check of a retirement. A wiped member serves after 56 requests instead of 52, in the same simulated 0.5 s. Truncation waits while the collecting member has no pin.

## Test

`TestEmptyListingsDoNotHidePinFromCollector` in `internal/replica/recovery`, `TestEmptyListingDoesNotHideRetirement` in `internal/log/retention`, and `TestDelayedRequestsDoNotTrustCollectedPosition` in `internal/log`. The simulation injects empty listings of `pins/` and `retired/`.

## Testers' runs

Each line is from one independent tester (a model), in order, and describes the code that it had.

- With one missed pin, a paused member applied another member's late PUT, gave a wrong read and acknowledged a write that was lost. An empty listing of the pins, a missed pin without a late PUT, and the member's own late PUT gave no wrong answer.
