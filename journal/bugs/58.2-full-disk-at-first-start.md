# 58.2 A wiped member exits if its disk is full at its start

Status: open, without an expected-failure test; no fix was tried. Found by an independent model's check, after `wipes/model-check` had failed once. 0.4 has it too.

**How it showed.** On a full ext4, a member without a data directory exits with `mkdir: no space left on device`. Nothing is lost.

**Cause.** Members wait for space once their database is open, but not for the directory itself.
