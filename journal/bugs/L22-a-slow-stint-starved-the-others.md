# L22. One slow actor starved the other stints of its loop

It came with the fix of [E4](E4-a-spin-in-a-stint-was-never-stopped.md).

**Showed** In a unit test, 5,000 steps that cost nothing were not done in 20 s beside slow work, and none was run while another's step lasted.

**Cause** A loop's stints shared one thread, and took turns by steps. A hot actor takes a step for each batch, however small, and a slow one's step takes 20 ms or a whole update.
So the hot one had at most 50 batches ordered in a second.

**Fix** A turn lasts 20 ms, however many steps that is, and a loop has up to four such threads.

**Test** `SideThreadTest`. Both cases failed before, and pass. It was not run with real processes.

**Cost** Up to four busy threads beside each loop. With four or more slow actors on one loop, the other stints still wait for their turns.

**Attacked** By reading: an actor's steps never overlap, a lent state has its own scratch, and the watchdog takes up each thread at its first run. Each has its own burst limits, so a loop's stints may pay the full limit four times. No bug was found.

**Found by** A reviewer who was trying to break the fix of [E4](E4-a-spin-in-a-stint-was-never-stopped.md).
