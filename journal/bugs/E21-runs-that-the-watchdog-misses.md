# E21. The watchdog does not see two kinds of run

**Shows** With a limit of 50 ms, neither was stopped in 5 s: a spin under a method of the game that is named `loadClass`, and a wait to open a file.

**Cause** The watchdog lets off every stack with a method of that name, and `waitsForInput` does not know the JDK's file system.

**Fix** Not tried yet. Let off only the frames of real class loaders, and count any native frame that uses no CPU as a wait.

**Test** `UnwatchedRunTest#aMethodOfTheGameThatIsCalledLoadClassIsStopped` and `#aRunThatWaitsToOpenAFileIsNoticed` are expected to fail.
