# K170. A clock that keeps leaping has tentative updates refused

**Showed** Seed 640001337 of `calls` broke `CutOffRegionServes`. The wall clock of a region's only host was stepped three times in 1.2 s, and a tentative update was refused until its deadline. No answer was wrong.

**Found by** a run of 20,000 seeds.

**Cause** Under [K16](K16-a-held-attempt-is-applied-again.md)'s first fix a leap of over a minute counted as a suspension, and the host drained its sockets for half a second before it took such an update. Each leap started that again.

**Fix** Calls [bear their dates](../dated-calls.md), so no host guesses at suspensions, and that code is gone.

**Test** `SuspendedNodeTest#andThoughItKeepsLeaping` was marked as expected to fail. It passes as `HeldAttemptTest#aTentativeUpdateIsServedThoughTheClockKeepsLeaping`, which also wants the verdict.
