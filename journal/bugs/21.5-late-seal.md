# 21.5 A late PUT of a seal ends the cluster after it has moved back

Status: fixed. An independent model's check showed it on real processes. It is [12.20](12.20-late-seal-after-move-back.md), which has the cause, the fix and the test.

One seal's PUT arrived 23 s late, after its repetition had succeeded and the cluster had moved back. All members followed it to the deleted target and exited, and so did each new one. No write was lost.
The same happened with a late copy in a mirror's tail, and in 0.4.
