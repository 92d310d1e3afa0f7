# E51. A sound run was stopped while another thread initialized a class

**Showed** In a test, a run called `Class.forName` while another thread was in that class's slow initializer. It was stopped as blocked, so its update would have been rejected.
The fix of [E21](E21-runs-that-the-watchdog-misses.md) brought it, and no release had it.

**Cause** Any native method that the kernel had asleep counted as a wait, the JVM's own too.

**Fix** Those of `java.lang` and `jdk.internal` do not count, as before.

**Test** `WatchdogTest#aWaitForTheInitializerOfAnotherThreadCostsItsRunNothing` failed without the fix.

**Cost** None. The initializer has its own limit if a run began it. One that the game's own thread began has none, and holds up the runs that wait for it.

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break the fix of [E21](E21-runs-that-the-watchdog-misses.md).

**Test of what is left** `WatchdogTest#aWaitForOneThatTheApplicationsOwnThreadBeganIsStoppedToo` is marked as expected to fail. The run still waits after 50 times its limit, by the watchdog's ticks.
