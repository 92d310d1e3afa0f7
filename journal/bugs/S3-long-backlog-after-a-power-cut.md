# S3. After a power cut, a group never served again if both followers were over 252 MiB behind

**Showed** With one disk lost and 300 MiB of backlog for a slow follower, both followers stopped at entry 266 of 303 for good. Nothing was lost.

**Cause** A JRaft follower holds in memory all that it has not applied, and refuses more past 252 MiB. A restarted leader announced no commit index until a follower had its last entry. Each waited for the other.

**Fix** A leader announces at least what its disk knows to be committed (`ReplicaStorage.committedIndex`): the newer of its commit mark and the notes in its log's batches, so a damaged mark does not bring the hang back.

**Test** `LongBacklogAfterPowerCutTest` has the case that showed it, and a small one in which the commit mark is deleted. Both fail without the fix and pass with it. The first one's control, with 200 MiB, is gone.

**Cost** One look at the log's index for each append. Not measured.

**Attacked** By reading: a mark that outlives an accepted loss, or a note in a batch that was cut off, is announced only if the log holds that very entry. Nothing was found. The control that was deleted passed with and without the bug.

**Found by** The reviewers of `675720e5`.
