# L61. A tentative answer waited up to a second for a slow disk

**Partly fixed.** The lobby's slowest answers took over half a second, and that has not been traced.

It came with the fix of [M15](M15-a-dead-host-loses-answered-updates.md).

**Showed** As a store became slow, players saw their own actions up to a second late. In the simulator, commits of 900 ms made an answer take 904 ms.

**Cause** A store counted as slow only after a dozen slow commits in a row, and one quick commit started the count again. Until then each answer waited for its commit, for up to a second.
That second is for a host that has been isolated, and cannot tell its own fault from its store's.

**Fix** When a commit is 100 ms late, `TentativeAnswers` makes a fence check, which needs no sync. If that passes, the host is in touch and the disks are slow, so the answers leave. If the store says nothing, they wait as before.

**Test** `ExceptionsAtCopiesTest#aTentativeAnswerDoesNotWaitForADiskThatHasJustBecomeSlow`. It failed before, and passes.

**Cost** A store is slow from its first commit of over 100 ms, and no longer from its dozenth. An update that is answered then is lost, and rejected, if its host dies before that commit is through.
While the store is well, an answer still waits for one commit: the lobby's median is 7.3 ms, where it was 1.6 before M15's fix. Its 99.9th percentile fell only from about 750 ms to between 540 and 620, where it was 175. We did not trace the rest.

**After a failed commit** a fence check waited until that had been sent again and was through. On a slow disk an answer then waited its whole second, though the store was in touch.
This check now goes ahead of such a commit (`CommitPipeline.probe`), and is repeated every 100 ms. None is made while the store turns commits away.
`ExceptionsAtCopiesTest#norForOneToWhichACommitHasToBeSentAgain` failed before, with 1,002 ms, and passes.

**Left** In the simulator, the first call to a copy that its region has never used also took 1,008 ms on such a disk, and 159 on a sound one. We do not know whether either wait is the one that the lobby shows.

**Attacked** `ExceptionsAtCopiesTest#anUpdateThatWasAnsweredAheadOfASlowDiskGetsAVerdictThoughItsHostDies` loses such updates, with keys and without. Each was rejected as lost, and none was applied.
With a commit interval of 400 ms and a store that was well, four crashes lost nothing. By reading, an early answer leaves its key's note for [K18](K18-a-resent-update-changes-its-place.md).
Promise 5 allows such a loss, but `./tern promises` excuses one only while the store is stalled or most of it is down. So a single slow commit just before a kill can now break its line R5.d.

**Found by** A developer, in runs of the lobby workload.

**Since then** an answer [waits for a neighbour's memory](../neighbour-memory.md), and for the disk only in a region of one node, or when no neighbour answers. What is left above applies only there.

**Test of what is left** `ExceptionsAtCopiesTest#norDoesTheFirstCallToACopyThatItsRegionHasNeverUsed` is expected to fail.
