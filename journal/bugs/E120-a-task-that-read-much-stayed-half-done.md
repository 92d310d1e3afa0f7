# E120. A task that read over 8 MiB between two updates stayed half done

**Fixed** for every task that this release begins. One that an older build logged without its answers is refused any further step, and each retry is in doubt. Those builds kept no list of unfinished tasks, so it is in none.

**Showed** A task made a debit, read two results of 4.5 MB, and sent a credit into a partition. Each retry was *in doubt*, and blamed the task's code for making other calls. The credit never came.

**Found by** a tester, on real processes.

**Cause** A step whose answers passed 8 MiB was logged without them, under a fingerprint that no run could match. Its updates left all the same.

**Fix** That case is gone. `UnloggedAnswers` splits the answers into several steps, each with the fingerprint that the code had at its end. So each is an ordinary step,
and a retry can go on from any of them. An update leaves only after the step that ends with it. A task whose shard has a full batch now waits for the commit, where it gave up its run, so the steps need not fit one commit.

**Test** `TaskReplayTest#aTaskThatReadsMuchBetweenTwoUpdatesIsFinishedByARetry`, with 9 MB and with 67 MB.

**Cost** Such a task now writes all that it read before its next update, which waits for that, and a retry reads it all back. No format has changed. A task that an older build logged so still cannot be finished: its answers were never stored.

**Attacked on real processes** Tasks read five results of 4 MB, in turn and at once, two of exactly 4 MiB, and 120 of 100 KB, and then sent an update into a partition. The source was changed, and both nodes were killed. In the one run, each retry finished with the first answers, and applied each update once. A kill between two steps of one split was not aimed at.

**Test** of such an old log: `OldTaskTest#oneThatWasLoggedWithoutItsLargeAnswersGoesNoFurther`.
