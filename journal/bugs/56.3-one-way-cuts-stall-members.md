# 56.3 With one-way cuts of capped peer links, members stall repeatedly

Status: open, with an unknown cause; no fix was tried. Found by two of 1,000 fresh seeds with capped links, and traced by an independent model's check.

**How it showed.** Both seeds have lasting cuts in one direction, and still fail 100 s later. In 2007400295, two of seven members commit nothing for up to 44 s at 30 writes a second, also before the overload.
In 2007400176, all three members stall repeatedly after a burst of 1.6 s. No answer is wrong. The tests' earlier copy of the admission gate gives the same result.

Five runs of real processes with such cuts and caps showed nothing.

**Test.** `TestSeedWithOneWayCutsOfCappedLinksRecovers` in `internal/testing/simulation` is expected to fail.
