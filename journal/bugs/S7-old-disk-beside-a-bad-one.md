# S7. An old disk beside an empty, damaged or old one lost in silence what the laggard lacked

**Showed** `second` was confirmed, and a later confirmed read gave `["first"]`, while `tern status` found nothing wrong.

**Cause** The guard took a restarted disk that looked sound for a witness.

**Fix** In part. Once a second each member asks the others for a committed entry that they have on disk, and saves the answers (`Sightings`). A restarted member whose log ends before any sighting of it is an old copy, and counts as an emptied disk until it has caught up. So two bad disks wait for an operator, and one still heals by itself.

A copy that is newer than the last sighting looks sound, and the group goes on from it. In a cluster of several regions its shards are then [checked against their marks](../witnesses.md), and the region stops if it lacks one.
If it can ask no other region, it waits for an operator. So the strict rule holds there, with the marks standing for the operator's word, and one bad disk beside restarts still heals by itself.

**Still open, in a cluster of one region:** such a copy beside a disk that is empty, old or declared gone. Take two runs. In the first, A and B confirm an entry that C lacks; then A is emptied, B is put back to before it, and all restart.
In the second that entry is never made, A is emptied, and all restart. The three disks are the same, byte for byte, so no rule can wait in the first and go on in the second. The second is one bad disk beside restarts, which must heal with no operator
(`EmptyDisksIT.aLaterMemberThatReturnsEmptyWhileThereIsNoLeaderIsRefilled`). Only giving that up would mend it, and not for two old disks.
**So that much is a choice, and a fix is left to try:** in a cluster of one region, let a group that restarts beside an empty or damaged disk wait for `tern accept-loss`, as a region that can ask no other waits for `tern vouch`.

**Test** In `SilentLossesTest`, `aDamagedDiskThatWasAhead…` and `aLaggardStopsTwoDisks…` fail without the fix and pass with it, and `aLaggardStopsADiskThatIsOlderThanItselfBeside…` is new. `anEmptyDiskStopsAnOldDiskAndALaggard` and `declaringAMemberGoneBesideAnOldDiskAndALaggardLosesNothing` run a store alone, and stay marked. The first case, on real processes, has one region too, and still loses. The marks have the tests of [K7](K7-disks-that-go-back-together.md). `OldDisksTest.noStormMakesASoundDiskLookOld` guards the other side; in 1,500 longer runs of its kind no sound disk was called old.

**Cost** Two bad disks of which one is old now wait for `tern accept-loss` even if the third has everything, as two empty ones always did. In a cluster of several regions that is refused, so unless a newer disk is put back the region must be restored (S9). Two tests that expected two old disks to heal unaided now expect the wait, and then that nothing is lost. A busy replica asks two more questions and syncs one more small file each second; an idle one does neither. `Standing` has one more field at its end, which older nodes overlook.

**Attacked** On real processes, the audit's `disks` passed, and `./tern promises disks` lost nothing and healed with no operator. A sighting that no log reached was overlooked, which is [S20](S20-sighting-beyond-every-log.md). By reading, no clock enters a sighting, and older nodes and disks misread nothing. Also by reading, and not shown: a follower that has applied a new leader's entries before its disk has dropped a deposed one's, and crashes between dropping those and writing the new, may be taken for old. It then counts as an empty disk until it has caught up.
