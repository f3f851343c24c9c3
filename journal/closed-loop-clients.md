# Clients that wait for each response

## Problem

`client.Mutex` reached 19 hand-offs a second against a target of 24, although a hand-off is one write. A trace showed three causes:

- Each hand-off has a second write, the last owner's next `Lock`. Whichever came first opened a position, and the other waited for a whole interval.
- Two writes for each hand-off counted as twice the demand for positions, so the economy budget allowed two racers.
- By default the development store commits at a random moment of a request. The first PUT to commit wins, however slow its response is, so racers gain only 6 ms of 50.

## Rules

`go test ./internal/log -run '^$' -bench ClosedLoop -benchtime 1x`: simulated hand-offs a second on three members, a store at 20-80 ms, and clients that take 0.5-2 ms. One seed, 60 s.
*Late* and *early* say when the store commits: as it answers, or at a random moment.

| Rules | Late | Early |
|---|---|---|
| None | 18.4 | 16.7 |
| Only A: racers follow the rate of positions, not of writes | 18.1 | 16.1 |
| Only B: with several writers, an idle log opens 2 ms after its last commit | 19.8 | 18.4 |
| Only C: each racer also GETs the open position twice (*early reads*) | 18.0 | 17.5 |
| A, B and C | 21.2 | 21.4 |
| And B counts from the identity proof, for which the responses wait too | 23.3 | 24.0 |
| And B waits 3 ms, or an eighth of a fast PUT | 24.2 | 25.1 |
| And three early reads | 24.0 | 26.2 |
| And three identity checks for each racer | 25.1 | 26.4 |
| **And an unused interval is kept for the next overlap** | 25.3 | 26.8 |
| Not kept: a fourth racer, in place of the last four rows | 25.0 | 25.3 |

A and C gain little alone, because the second position then hides them. The last rule is for real members, where one renewal or clock reading delayed the next hand-off by 35 ms.
A single client gains from C alone where the store commits early: 21.2 to 26.1 writes a second.

The further GETs go only to a position that opens within half a fast PUT of the last response, so sporadic writes cost what they did. Early reads continue while one in eight shows an entry first, and otherwise one position in 33 has them.
A mutex that is contended without a pause sends 75 PUTs and 230-450 GETs a second, against 55-60 and 120. The bill of a hand-off is 2% lower to 8% higher.

## Real members

`HandOffs/client-mutex` on an idle 32-core machine, 6 s each: **22.3, 24.5 and 23.2** a second, against 18.0 in one run with the rules off. The median misses the target of 24.
In a trace before the last three rules, a hand-off had 36.4 ms until the first response or early read, 2.3 more for the identity proof, 3.1 of delay, and 2.8 in hops, HTTP and apply.
The bottleneck is the race: three members have three racers, which is also what the economy budget pays for. A fourth would gain 3 ms for $340 a month.

| Rejected without building | Reason |
|---|---|
| The Lock service holds back a `Lock` that must wait anyway | It serves locks alone, and the API would have to know of positions |
| Open the second position at once | A hand-off would wait for the slower of two races, for twice the PUTs |
