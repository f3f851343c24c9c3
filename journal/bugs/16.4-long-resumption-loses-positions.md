# 16.4 A long resumption loses the positions of idle watches

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** When a resumption took over 5 s, up to 47,945 of the Go client's 60,000 idle watches ended as compacted.

**Cause.** Every 5 s, a stream without an unanswered create request dropped the positions that it had inherited, as those of canceled watches. `clientv3` resumes one watch at a time, so that state also occurs between any two.

**Fix.** They are dropped only 3 minutes after the last resumed watch. Keeping one is safe, because it holds for any watch with an equal request.

**Test.** `TestLongResumptionKeepsPositions` in `client`. Case `connectors/long-resumption-loses-positions`.
