# E21. The watchdog did not see two kinds of run

**Showed** With a limit of 50 ms, neither was stopped in 5 s: a spin under a method of the game that is named `loadClass`, and a wait to open a file.

**Cause** The watchdog let off every stack with a method of that name, and did not know that the JDK's file system waits.

**Fix** It lets off only the frames of the JDK's loaders and of `WeavingLoader`, and so does force. All of `sun.nio` counts as a wait, and on Linux so does any native frame whose thread the kernel has asleep.

**Test** `UnwatchedRunTest#aMethodOfTheGameThatIsCalledLoadClassIsStopped` and `#aRunThatWaitsToOpenAFileIsNoticed` failed before. No test covers asking the kernel.

**Cost** Nothing can end a wait for a file, so one that lasts [costs a node](T1-a-blocked-letter-ends-every-node.md). It used to hold its loop in silence.

**Attacked** A wait for another thread's initializer found [E51](E51-a-wait-for-an-initializer-was-stopped.md). By reading, a slow disk ends a node only if the game's own run waits ten seconds for it.

**Found by** The reviewers of `675720e5`.
