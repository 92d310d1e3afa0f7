# E5. Blocking work that spun stopped all other blocking work on its node, and every busy sequencer

**Partly fixed.** Six runs for each core that spin inside the JDK still hold it up, if they are of several kinds of work, or had all begun before they spun.
`BlockingRunTest#soDoTenThatHaveBegunTogether` is marked as expected to fail. It counts carriers, and starts no such runs.

**Showed** As many tasks as there were cores computed for ever in `context.blocking`. Trivial blocking work of another actor then ended in doubt, and a lobby with a backlog confirmed nothing.

**Cause** Such work and stints ran on virtual threads, which are never preempted. Nothing ended work whose task was over.

**Fix** Stints have [their own thread](E4-a-spin-in-a-stint-was-never-stopped.md). `BlockingRun` has work that computes give way every 50 ms, at the checks that are woven into the game's code, and interrupts and stops it after three minutes.
Work that spins inside the JDK meets no check, so `SpareCarriers` adds a carrier for it, up to six a core. While the runs of one lambda keep five a core, its further runs wait to begin. Half a minute after its limit the stop is thrown into it by force, as into a run on a loop. No stop comes where it could [break what the work shares](E92-force-breaks-a-shared-list.md).
Platform threads were not used, because a thousand that spin would take the cores from the event loops.

A spare carrier could stay asleep while work waited: the JDK's pool wakes a thread only when a task enters an empty queue. Each tick now puts one there.

**Test** `BlockingRunTest`. `workThatSpinsWhereNoCheckIsWovenHoldsUpNoOtherWork` failed before the spare carriers, and `workThatSpinsPastItsLimitWhereNoCheckIsWovenIsStopped` before the force, and `aFloodOfSuchWorkHoldsUpOnlyItsOwnKind` before that wait. No real node was tried with either.

**Cost** Work that would have ended after more than three minutes is cut short; its task had ended by then. Work that spins where it cannot be stopped goes on until its node restarts.
No caller has a share, so hundreds of spinning tasks slow all other blocking work until they are stopped.
While any blocking work computes, each woven check on the node may cost a lookup of a thread-local. Spare carriers take their share of the cores from the event loops, and a program that embeds a node sees them too.

**Attacked** Its tests were run on busy cores, which found [E52](E52-work-that-gives-way-starves-new-work.md).
Force was tried on work in the JDK's locks, queues, maps and sorts. It broke a sort, which is [E92](E92-force-breaks-a-shared-list.md). Work that keeps yielding was not stopped within 3 s, but keeps no carrier.
Its case had come to wait 30 s for the stop. It again demands one within a second, in one of up to 30 tries.
Someone else checked that case. Each try must end in the stop, which the first form did not ask. But on timing it is less strict than that form, which had one try: 29 slow stops in 30 would pass.

**Found by** The reviewers of `675720e5`.
