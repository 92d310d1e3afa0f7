# E300. Blocking work that spun could stall the thread that makes it give way

**Showed** `BlockingRunTest#workThatSpinsOnEveryCoreHoldsUpNoOtherWork` failed in one whole run of the tests: new work had not begun after 30 s.

**Cause** Inferred by reading, since no thread dump was taken. A run lowers its flag under its own lock, and counted that under a second lock that all runs share. If it had to wait there, it lost its carrier to other work that spins.
The one thread that raises flags then waited for the run's lock. So no work gave way again, and the run never got a carrier back.

**Fix** The count is atomic, and takes no lock.

**Test** The same test, unchanged. It failed too seldom to prove the fix.
