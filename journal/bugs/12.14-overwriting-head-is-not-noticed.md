# 12.14 A head that overwrites goes unnoticed under load

Status: fixed. Found by an independent model's check of 0.4.

**Symptom.** No member had stopped 129 s after the head began to ignore create-only PUTs. It differed from the tail at 3,009 of 3,662 positions, and no new member served after the tail's loss.

**Cause.** A refused claim postpones the self-test, because it shows the same. In a mirrored log the refusal came from the tail. A self-test also chose one of the three buckets at random, which tripled the time to a detection.

**Fix.** A separate log postpones no self-test, and each one covers all of its buckets. A claim that finds different bytes in head and tail starts one at once. That costs the cluster 12 requests every 30 s.

**Tests.** `TestBusyMembersNoticeAHeadThatOverwrites` in `internal/log`. Case `mirror/overwriting-head-is-not-noticed`.
