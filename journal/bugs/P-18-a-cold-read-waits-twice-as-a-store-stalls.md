# P-18. As a store stalled, the first read of an actor was refused

**Fixed.**

**Found by** The check of the promises: R5.b in `store`, in 1 of 874 calls.

**Showed** Virginia's disks had been stalled for over a second, with all links well. Its first tentative read of a board was refused after 1.40 s: "the store or the actor's region did not answer in time" (promise 5).
A second read came 905 ms after the first, and was served 904 ms later.

**Cause** A cold copy holds its calls for up to 0.9 s, until its first push is saved. With its store slow it finds the sequencer by asking every region, and an earlier outage of that link then puts the push in doubt.
So the next call had the copy ask again, which began the wait anew, also for the calls that it already held. We inferred this from the record's times, and a simulated case gave the same answers.

**Fix** However the wait was begun, it ends 200 ms before the oldest held call would time out (`HeldCalls`). As before, it is not cut short where an earlier host may have shown more.

**Cost** The later call is served sooner too, and its answer may then say that it is stale.

**Test** `WaitsTest#forTheFirstPushToBeSavedAndThenForALaterCallsWait` failed before, and passes.
