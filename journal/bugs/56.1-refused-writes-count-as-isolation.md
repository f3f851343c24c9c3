# 56.1 A member without peer links takes a long refusal of writes for its own isolation

Status: the manual is corrected, and the product is unchanged. Found by simulation seeds 8000001620 and 8007200678, which still fail.

**How it showed.** The store refused writes for 9-12 s, and answered GETs. The member then gave its own leases the reconnect period, so abandoned ones expired late. None expired early.

**Cause.** A member that hears no peer and confirms no commit counts as isolated, because its clients may not reach it either. The manual named that period only for a start.

**Why it stays.** Answered GETs could end the isolation, but that would shorten a protection of renewed leases, and was not tried.
