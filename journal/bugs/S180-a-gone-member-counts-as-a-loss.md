# S180. A member that was declared gone counted as an accepted loss, though nothing was lost

Fixed. All but the last paragraph tells of the time before that.

**Showed** Three regions lost power. One node stayed dead and was declared gone, and every other disk was the latest. From then on each new plain name went to the first region, and was refused while that was cut off.
A keyed task that was half done stayed in doubt for good, and new ones were in doubt for 15 minutes.

**Found by** A tester, on real processes.

**Cause** A restarted group that goes on without a member moves to the terms of its next loss, since that member may have held entries and terms that the others lack.
The fixes of [S120](S120-a-forgotten-name-was-granted-again.md) and [S122](S122-a-task-ran-again-after-an-accepted-loss.md) take such a term for `tern accept-loss` in a cluster of one region.

**Fix** Of the names. With a claim, the directory notes that the cluster has several regions and has had no loss. It drops the note when one region is left. While the note stands a loss can only be a gone member, and a new name goes to whoever asks.
To give it to the first region protected nothing there, since a forgotten name could be any region's ([G160](G160-the-directory-went-back-in-silence.md)).

**Test** `DirectoryLossesTest.aNewNameGoesToWhoeverAsks…` and `DirectoryRulesTest.aMemberThatIsDeclaredGone…` fail without the fix. Two more cases there hold that S120's rule still applies.
On real processes a new name is now served while the first region is cut off.

**Still open** The tasks. If a group of shards goes on so after a restart of most of it, its unfinished keyed tasks stay in doubt for good, and new ones, moves and a leave wait for 15 minutes. No answer is wrong.
`AcceptedLossTest.aNewKeyedTaskRunsAmongSeveralRegions…` is marked.
Names are also still tied if the member was declared gone while the cluster had one region, or before it has had one again, or before any name was claimed among several under disk format 5.

**Why it stays** The group cannot tell that nothing was lost: the disks that are left look the same if one of them is a recent snapshot ([S7](S7-old-disk-beside-a-bad-one.md)). The marks of other regions show most such losses, but reach them only after the commit.
To let the tasks run on would trade an answer of *in doubt* for a step that may be taken twice. That was reasoned, and not tried.

**Cost** The directory has one more row in disk format 5, which each claim reads.

**Attacked** Only by reading. The note is set only before any loss, and is dropped by the entry that leaves one region, so no way was found for it to stand when a loss is accepted. On real processes a loss was accepted after a region had joined and left, and old and new names were served; no member was declared gone.

**Closed** A gone member is the one bad disk that a group may have. The terms jump by a step that does not count as a loss, so the epochs do not jump, and the shards and the directory see only a restart; see [one way back](../one-way-back.md). The marked case had the simulated store accept a loss in its place, which a gone member no longer causes. `GoneMemberTest` stands for it, and fails with the planted bug `store-gone-member-counts-as-loss`.
