# E4. An update that spun in a stint was never stopped, and its actor confirmed nothing more

M1 is the same bug.

**Showed** Two updates that spin arrived among 2,000 others. Nothing of that actor had a verdict afterwards, in any region, and the log had no stop.

**Cause** A stint ran on a virtual thread. The JVM gives no CPU time for one, so the watchdog charged the run nothing.

**Fix** Each event loop has one platform thread for its stints (`SideThread`), on which they take turns, in steps of about 20 ms. `Loop.offloadSteps` no longer goes through `offload`, and cannot refuse.
So blocking work that spins no longer holds up a sequencer either, which was half of E5.

**Test** `UnwatchedRunTest#anUpdateThatSpinsInASequencersStintIsStopped` failed before, and passes. The first cases of both E4 and M1 pass with real processes: the spins are stopped and rejected, and the actor goes on.

**Cost** A thread for each loop, while it is in use. The hot actors of one loop now share one thread, where they could use a core each.

**Attacked** Tests showed that the shared thread let one slow actor starve the others, [L22](L22-a-slow-stint-starved-the-others.md). A loop now has up to four.

**Found by** The reviewers of `675720e5`.
