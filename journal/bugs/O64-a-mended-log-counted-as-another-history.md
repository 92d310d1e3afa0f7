# O64. A backup of stopped disks took a mended log for another history

**Showed** `StoppedReplicasIT` failed once in CI: all three replicas reached entry 433 of term 2, yet the backup said that the group "went on from older disks" and held two histories. Both were the same, so nothing was lost.

**Cause** Nodes that stop one after another hand the lead on, so the first to stop misses the last terms. Its damaged log was then mended from the others, into those terms, while its lineage still ended before them.
A lineage's last term was taken to go on for ever, so it contradicted the others' committed entries.

**Fix** If a log ends in a later term than its lineage, the lineage's last term may have ended anywhere (`TermHistory.nearest`). What it says of earlier terms still counts.
Of replicas that end alike, one whose lineage covers that end stands for the history, so that a real fork is judged by the fullest lineage.

**Test** `StoppedReplicaTest.aLogThatIsMendedIntoATermItNeverHeardOfIsNoOtherHistory` fails without the fix, and passes with it. `TermHistoryTest` has the rule. `StoppedReplicasIT` is as it was.
In a loop on busy cores it failed 24 of 27 runs before the fix, and none of 32 after it.

**Cost** None. No format changed.

**Attacked** By reading, for a real fork that it might now hide, and none was found. Mended entries are in the log, and are compared there.
Where a snapshot has replaced the entry, what that replica has applied still contradicts the other's commit.

**Found by** A developer, from a failed run of the tests.
