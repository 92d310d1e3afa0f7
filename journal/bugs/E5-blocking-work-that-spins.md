# E5. Blocking work that spun stopped all other blocking work on its node, and every busy sequencer

**Mended in part.**

**Showed** As many tasks as there were cores computed for ever in `context.blocking`. Trivial blocking work of another actor then ended in doubt, and a lobby with a backlog confirmed nothing.

**Cause** Such work and stints ran on virtual threads, which are never preempted. Nothing ended work whose task was over.

**Fix** Stints have [their own thread](E4-a-spin-in-a-stint-was-never-stopped.md). `BlockingRun` has work that computes give way every 50 ms, at the checks that are woven into the game's code, and interrupts and stops it after three minutes.
Platform threads were not used, because a thousand that spin would take the cores from the event loops.

What is left: work that spins inside the JDK, such as in a regular expression, meets no check, and still keeps its carrier. And no caller has a share, so hundreds of spinning tasks slow all others for three minutes.

**Test** `BlockingRunTest`. Its three cases fail if the work is called bare, and pass. `workThatSpinsWhereNoCheckIsWoven*` shows what is left, and is expected to fail. The first case passes with real processes: the trivial work took 0.9 s. With `Thread.yield` in place of a short sleep it had still failed.

**Cost** Work that would have ended after more than three minutes is cut short; its task had ended by then. While any blocking work computes, each woven check on the node may cost a lookup of a thread-local.

**Attacked** By reading only. Nothing was found beyond what is said to be left.
