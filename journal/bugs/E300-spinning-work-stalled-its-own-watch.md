# E300. Blocking work that spun could stall the thread that makes it give way

**Fixed.**

**Found by** a whole run of the tests.

**Showed** `BlockingRunTest#workThatSpinsOnEveryCoreHoldsUpNoOtherWork` failed now and then: new work had not begun after 30 s.

**Cause** Each run scheduled and cancelled its own ticks, under the lock of one executor's queue. A run that had to wait there lost its carrier to work that spins.
That lock wakes only its first waiter, so the ticking thread waited behind the run, and no work gave way again. A first fix had removed only another such lock.

**Fix** One thread walks the set of runs, which takes no lock, and it alone counts the carriers that they keep.

**Cost** That thread wakes every 50 ms, also while there is no work.

**Test** `BlockingRunTest#norWhileOtherWorkStartsAndEndsAllTheTime` hung without the fix.
