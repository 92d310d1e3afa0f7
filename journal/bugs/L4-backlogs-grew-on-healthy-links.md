# L4. Nothing slowed the regions to what the sequencer could order

**Showed** Three regions each offered an actor 45% of what a thread can run. The backlog grew to 137,000 in a minute, with no fault. A partition's backlog never drained, and the lobby's workload ended with 31 million updates unresolved.

**Cause** A journal refused only at 2 GiB. Credit limited what was sent, and not what was accepted.

**Fix** `BacklogThrottle`. While over 256 updates wait, the oldest for over 2.5 s, and the sequencer is at work, a copy accepts one update for every two that are resolved. The sequencer counts as at work for 3 s after a verdict.
That alone failed when one batch took longer than 3 s: the backlog reached 9,705, against at most 600 now. So during long stints the sequencer says each second, from behind its commit gate, that it is at work.
A region that is cut off, or whose own store or sequencer's store has stopped, serves on. The regions take turns by updates, and not by batches (`Turns`), so that one with small batches does not starve.

**Test** `LongBacklogTest#aPartitionsBacklogDrainsWhileTheCallsGoOn`, and in `CostlyOrderingTest` `aBacklogStaysSmallThoughVerdictsComeSeldom` and `aRegionThatWasBeingSlowed*`. All failed before, and pass. `FairBatchSchedulerTest` has the turns.

With real processes, the first case kept its backlog under 15,000, refused 46% on a busy machine, and had all confirmed 3 s after the last call. `lobby.toml` ran once, at scale 0.03 on eight cores of an overloaded machine. No rule of safety broke, and every receipt was resolved,
in time after each fault, from a backlog of 1.1 million. 60,292 of its updates, about 1%, were refused by this rule. Rules 6 to 8, of time, were missed, and the run is void because its generator fell behind. It was not run at full size.
Both runs had an age of 3 s for 2.5. An overloaded backlog settles at that age, which left no slack: the simulated case ended with 2,262 waiting, where 2,250 are 3 s of updates.

**Cost** A region that outruns its sequencer has updates refused as overloaded, also while it drains after a partition. If it is cut off just then, the refusals go on for up to 1.5 s, or for 3 s if it is the sequencer's store that stops.

**Attacked** Tests showed refusals in regions that had kept up, [L21](L21-the-throttle-refused-regions-that-kept-up.md). The refusals after a cut are now only those of a region that was being slowed already. They cannot be ended at once, since until a sequencer has been silent for a while, a cut looks like a long stint.

**Found by** The reviewers of `675720e5`.
