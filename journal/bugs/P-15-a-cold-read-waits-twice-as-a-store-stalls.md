# P-15. As a store stalled, the first read of an actor was refused

**Open.**

**Found by** The check of the promises: R5.b in `store`, in 1 of 874 calls.

**Showed** Virginia's disks had been stalled for over a second, with all links well. Its first tentative read of a board was refused after 1.40 s: "the store or the actor's region did not answer in time" (promise 5).
A second read came 905 ms after the first, and was served 904 ms later. The region's other first reads took at most 0.92 s.

**Cause** Not known. Two waits of 0.9 s seem to have followed each other. By reading, three can follow a cold copy's first without regard for the deadlines of calls that it already holds:
a later call's `Subscription.renewIfInDoubt`, `waitAfresh` when the sequencer is found late, and `ViewFloor`'s wait for silent neighbours.

**Tried** We scripted the first in virtual time, with a sequencer whose store had just come back, at ten offsets. Every call was served, so nothing was changed. The other two were not tried.

**Test** `./tern promises store` showed it in one run of one.
