# K10708. `tern check` missed the sleepers of the newest task

**Fixed.**

**Found by** A test of the deploy tools from outside.

**Showed** Release 2 added a task, and release 3 removed it while three runs slept. The check said that the build kept all that was stored. All three got stuck half done.

**Cause** Release 3 stored what release 1 had, so it passed for a step back, which no task holds up.

**Fix** Only the very jars that ran before are a step back. Even then `tern check` and `tern upgrade` name each task that they lack.
Any other build is also refused while a letter or a reminder names a method that it lacks, and has not marked as dropped. Those had never been looked for.

**Cost** To remove a task reads the headers of every type. Old code that is built again is checked as new.

**Test** `BuildCheckTest#newCodeThatStoresWhatAnEarlierBuildDidIsNoStepBack`, and `DroppedInCallsTest#theCheckFindsAReminderOfATaskThatIsGone`.
