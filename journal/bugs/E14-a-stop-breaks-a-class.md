# E14. A stop in a static initializer had sound calls rejected until a restart

**Showed** A stopped run's catch block was the first to use an enum, or an initializer took 2 s. Every later call that used the class was rejected with `NoClassDefFoundError`.

**Cause** Checks threw within `<clinit>`, and the JVM never runs a failed initializer again.

**Fix** A woven initializer says when it begins and ends, and no check throws and no interrupt or force arrives in between. The watchdog does not charge its time to the run.
It is stopped only if it fills the heap, or takes 25 times the run limit, which is 10 s.

**Test** `WatchdogTest#aSlowInitializerCostsItsRunNothing` and `#aClassThatAStoppedRunIsTheFirstToUseCanStillBeUsed` fail without the fix. A third case stops one that never ends. In the first case, run again on a real node, both later calls were confirmed.

**Cost** A slow initializer holds its loop until it ends, once on each node, and that loop may lose its shards. One that never ends holds it for 10 s, not 1.6. Each class is woven in two passes.

**Attacked** By reading: an initializer that throws, or begins after a stop. Nothing was found.

**Found by** The reviewers of `675720e5`.

**Test of what is left** `WatchdogTest#andIsOverBeforeItsShardsMove` is marked as expected to fail. With a run limit of 100 ms, an endless initializer holds its thread for 2.6 s of the watchdog's ticks.
