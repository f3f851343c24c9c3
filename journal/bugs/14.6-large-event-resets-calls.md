# 14.6 One large event reset the calls of its watchers

Status: fixed. Found by an independent model's check of release 0.4.

**How it showed.** One put of 500 KB to a key with 2,000 watchers reset 1,380 calls, and another client's empty listing took 3.5 s (`limits/large-event-resets-calls`).

**Cause.** All streams send one buffer, but each charged it to the memory for responses, and the transport charged it again. That is 2 GB for 500 KB, and the transport resets calls once the pool is far overdrawn.

**Fix.** The pool and each host count a buffer of 2 KiB or more once, by its address. A connection's share still counts each reference, so a client that does not read gets no more than before.
Smaller events are not tracked, so a large response of them now waits while the pool is full. The case then reset no call, and the listing took 0.2 s.

**Wrong guess.** A share is half of what is free, and shared references no longer reduce that. One connection's share thus grew from a third of the pool to half, and its streams spun between two checks that assumed a third. The share now has that bound itself.

**Cost.** Two map updates under one mutex, at both ends of the wait of each such buffer. Responses that fit in a frame take none.

**Tests.** `TestOneRevisionForManyConnectionsOverdrawsNoMemory` in `internal/api`, and `TestSharedBufferCountsOnceInThePoolAndFullyInEachShare` in `internal/base/budget`.
