# 15.2 One rate-limited caller exposes a paused member to the proxy's other callers

Status: open, and reduced. Found by an independent model's check of 0.4.

**Cause.** All callers of a proxy share one hedger and two retry budgets. A refusal by one user's rate counts as an overload: it pauses all hedges, counts toward an outage, and uses the shared credit.

**Attempt.** A call whose member is silent is now hedged during that pause too, because the copy adds no load. In case `connectors/rate-limited-caller-exposes-pause`, 15 puts still missed their deadline in three pauses.
The state must belong to the caller, which is untried.

**Tests.** `TestRefusalOfOneCallLeavesTheHedgesForSilentMembers`, and the expected failure `TestRefusalOfOneCallerLeavesTheHedgesOfAnother`, in `client`.
