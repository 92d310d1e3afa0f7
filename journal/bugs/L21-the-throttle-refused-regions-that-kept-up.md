# L21. The throttle refused regions that had kept up

It came with the fix of [L4](L4-backlogs-grew-on-healthy-links.md).

**Showed** (a) A region sent 200 cheap updates a second, and its sequencer's store stopped. 127 were refused, against promise 5. (b) A light load was refused after a sequencer's handover,
and a small burst after a cut had healed. (c) While a region's queue waited for its sequencer's upgrade, and another kept that sequencer busy, all of the first one's updates were refused.

**Cause** A backlog was old after 2.5 s, and a sequencer counted as at work for 3 s after its last word, so a silence met both for half a second. Age that came of an interruption counted
against the region when work went on. And a sequencer said that it was at work even to a region whose batches it would not order.

**Fix** A backlog counts as old only if it was when the sequencer was last heard. After a cut, a move, or a silence in which it grew old, it has 2.5 s to drain before anything is refused.
A queue that waits for a build is not told of work.

**Test** (a) `CostlyOrderingTest#aRegionThatKeptUpRefusesNothingWhenItsSequencerFallsSilent`. (b) `OffloadedOrderingTest` and `RebaseTest`, unchanged. (c) `UpgradeTest#aRegionWhoseUpdatesWaitForAnUpgradeGoesOnAcceptingMore`.
All failed before, and pass, as do those of L4. It was not run with real processes.

**Cost** An overloaded region is slowed up to a second later, or 2.5 s later after an interruption. One whose link fails every few seconds is not slowed at all.

**Attacked** In the simulator, two minutes of overload left the backlog bounded or shrinking: with updates of 6 to 1,200 ms, with bursts every 2 to 10 s, and with a slow store. Links that fail often were not tried.
With updates of 2 s, five times the default run limit, one was confirmed in all that time, and the backlog grew unchecked. That is [L24](L24-an-update-of-seconds-is-never-decided.md).

**Found by** A reviewer who was trying to break the fix of [L4](L4-backlogs-grew-on-healthy-links.md).
