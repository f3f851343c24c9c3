# 15.2 One rate-limited caller exposes a paused member to the proxy's other callers

Status: fixed. Found by an independent model's check of 0.4.

**Cause.** All callers of a proxy shared one hedger and two retry budgets. A refusal by one user's rate paused all hedges and used the shared credit.
Once the other callers all waited for the paused member, only refusals arrived, and 32 in a row count as an outage, which multiplies the attempt timeout by eight.

| Option | Result in case `connectors/rate-limited-caller-exposes-pause` |
|---|---|
| Hedge a call whose member is silent during the pause too (kept) | 15 puts still missed their deadline in three pauses |
| All state for each caller | Not built. A new caller would know no latency, and thousands of callers would each have 20 hedges to spend in an outage. |
| One state for all refused callers, and one for the rest | Not built. A caller that is refused once would compete for credit with 200 waiting writes of another. |
| **Budgets and the pause for each caller. A refused caller works on a copy of the latencies, hedge credit and failure count, until 5 s after its last refusal** | No failed put; the slowest took 177 ms |

A caller is a connection to the proxy and its token. **Cost:** in a general overload, the callers of a proxy now repeat as much as that many Go clients do.

**Tests.** `TestRefusalOfOneCallLeavesTheHedgesForSilentMembers`, `TestRefusalOfOneCallerLeavesTheHedgesOfAnother` and `TestRefusedCallerLeavesTheRetryBudgetOfAnother` in `client`.
