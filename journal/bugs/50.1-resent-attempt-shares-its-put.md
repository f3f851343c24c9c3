# 50.1 A Lock attempt that is sent twice gives the lock two holders

Status: fixed, except for [54.3](54.3-proxy-revokes-resent-attempt.md). Found by an independent model's check, on real processes. 0.4 has it too.

**How it showed.** A Go client had a common retry interceptor, which resends a call after `Unavailable`. Its member was paused for 5 s and the connection reset. The resent Campaign returned on another member.
The first member resumed and deleted the key, so the next waiter got the lock too, in 3 of 3 runs. After a plain stop or reset, `Lock` said that a live session had expired.

**Cause.** The attempt's ID is the request ID of its put. The second call got the recorded response and took that put for its own, and the first call withdrew it.

**Fix.** Beside the put, each call proposes a claim: a transaction without an effect, with a random payload, under an ID that is derived from the attempt's. A request ID accepts only its first payload.
Only the call whose claim applied uses or withdraws the put. The other gets `AlreadyExists`, after which the Go client makes a new attempt; that of 0.4 fails the call. A call whose claim timed out repeats it before it withdraws.

| Rejected | Why |
|---|---|
| End the attempt in the client after its first transmission | A service mesh resends too. |
| Refuse a call whose put was a repetition | The first call's put can time out in an outage while the second applies. Its cleanup cannot tell whose put that was. |
| A random part in the put | The next attempt repeats the put to learn its version, so it must know the payload. |
| The claim before the put | Simpler, but every Lock would take two commits. |

**Cost.** One more command and request record for each attempt of the Go client or the proxy. It is proposed together with the put. A member of 0.4 claims nothing, so the fix holds once all are upgraded.

**Test.** `TestResentAttemptIsRefusedAndLeavesTheKeyOfTheFirstCall`, `TestCallThatTimesOutLeavesTheKeyOfItsResentAttempt` and `TestCallWhoseClaimTimesOutLeavesNoKey` in `internal/api`. The checker's three faults passed once each.

## Through the proxy (54.1, 54.2)

An independent model's check of the fix found that the proxy handled the refusal as its own failure.

| ID | How it showed |
|---|---|
| 54.1 (P2), a regression | It reported a timeout, so the interceptor resent the same attempt 36 times, and the Lock failed after 20 s. |
| 54.2 (P1), the rest of 50.1 | It made the next attempt itself, which revoked the put of the other call. Once it was canceled, the holder's key was deleted: 47 times in 50 s behind a mesh that hedges. |

The proxy now passes on the refusal of an ID that its caller chose. `TestOnlyTheAuthorOfAResentAttemptMakesTheNextOne` in `client` shows it.
The refusal first had the code `Internal`, so that a Go client of 0.4 would try again. A proxy of 0.4 then did so too, and gave 20 of 40 locks two holders, against 4 with members of 0.4.

An uncontended Lock took 48-51 ms on average, against 45-49 before, and a hand-off 40-43 against 38-42 (three alternating runs).
