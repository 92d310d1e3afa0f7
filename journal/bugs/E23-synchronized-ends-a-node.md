# E23. A wait to enter `synchronized` ended a node

**Showed** Blocking work held a monitor for a minute, and an update tried to enter it. The node exited 10 s later, 179 of 1,028 other calls took over 2 s, and
that actor's method stayed banned.

**Cause** Nothing can interrupt a wait for a monitor, so the watchdog could only give up.

**Fix** Woven code notes in `MonitorQueues` which monitors it holds or wants. A run first waits there for those that came before it, and a stop ends that wait. `MonitorWeaver` makes blocks of synchronized methods.
A second lock around each monitor was rejected, since code that is not woven could deadlock with it.

**Test** `MonitorWaitTest#inWovenCodeItIsStoppedAndALaterRunGetsIn` fails without the fix. On real processes the update was rejected in 533 ms, no node exited, and all 984 other calls were confirmed.
`MonitorWaitTest.elsewhereItIsStoppedTooAndCostsNoNode` is expected to fail. It shows the monitor in code that is not woven.

**Left** The JVM delivers neither an interrupt nor a forced throw to a thread that waits for a monitor, and the JDK's own classes cannot be woven. So such a run cannot be stopped, only left behind.
That would take a second thread for every run, which was [measured](../runaway-code.md#the-options-measured) at half a call's cost and not built. The node says why, and ends so that it is replaced.

**Cost** Each entry to a monitor of the game allocates, and takes one more lock twice; that was not measured. Reflection no longer calls such methods synchronized.
A monitor inside the JDK or a library that is not woven still [costs one node](T1-a-blocked-letter-ends-every-node.md). So does one that a later thread takes just before the run, and keeps.

**Attacked** Recursion within monitors found [E50](E50-a-check-in-a-handler-overflows-for-ever.md). By reading, exclusion and `wait` are as they were.

**Found by** The reviewers of `675720e5`.
