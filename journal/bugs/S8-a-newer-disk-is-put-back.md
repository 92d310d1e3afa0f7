# S8. A newer disk that is put back after an unnoticed loss is overwritten, or serves another history

**Shows** After a loss such as [S7](S7-old-disk-beside-a-bad-one.md)'s, the right disk comes back. If the group has used the same term again, that replica
serves `5, 6, 7` where its leader has `5, 26, 27`. If the leader's log begins after the disk's end, a snapshot replaces the last copy of 20 confirmed entries.

**Cause** `Callee.endIfDiverged` compares just two positions. It sees nothing if their terms are equal, or if the leader's is later in both term and index.

**Fix** Not tried yet. Give each term a random number, keep the list of terms in snapshots, and have a replica check its last entry against its leader's list.
That changes the wire and disk formats.

**Test** `NewerDiskPutBackTest#aSnapshotDoesNotReplaceTheLastCopyOfConfirmedEntries` and `#aReplicaNeverServesAnotherHistoryThanItsLeader` are expected to fail.
