# 53.1 A member that starts together with another reports a TTL that is minutes too low

Status: fixed. Found by CI, in which `TestRestoredLeaseReportsItsTTLAfterLateStart` failed. 0.4 has the same code.

**How it showed.** `LeaseTimeToLive` reported 3,474 s for a lease that had 3,599 s left. That is still a lower bound, but the manual says "normally at most 2 s too low". The test failed in 2 of 180 runs.

**Cause.** A member that has missed a renewal asks the others for its age, and waits for the answer only if it has others. It counted them in its last listing of `members/`.
Of two members that start together, only one is sure to list the other, and the next listing comes a second later.

**Fix.** A member that would otherwise answer with the loose bound lists the members again first.

**Rejected.** Counting linked peers leaves the race to clusters without links. Always waiting would delay the only member's answers for 3 s after each start.

**Cost.** In the first 3 s of an only member, such a call waits for one listing, up to 250 ms more.

**Test.** `TestAgeComesFromAMemberThatIsNotYetListed` in `internal/replica/lease`.
