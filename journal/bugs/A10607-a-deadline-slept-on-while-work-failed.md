# A10607. A deadline slept on while work failed

**Fixed.**

**Found by** a test of tasks from outside, on real processes. Reading then found that a caller's run could not shorten a pause.

**Showed** A task raced a failing service against a sleep of 60 s. All 20 deadlines came 19 to 55 s late.

**Cause** The pause between two runs knew of no sleep, and a timer that was set was never brought forward.

**Fix** A run's ending says how soon something is due, and `RunSchedule` takes the earliest time that it has been given. See [the rule](../ends-of-runs.md).

**Cost** Work that fails is tried once more for each sleep beside it.

**Test** `TaskRacesTest`.
