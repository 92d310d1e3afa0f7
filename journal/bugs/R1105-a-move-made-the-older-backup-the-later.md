# R1105. A move made the older of two backups rank as the later

**Fixed.** No release had it.

**Found by** a review of the fix of [O903](O903-two-whole-backups-gave-a-letter-two-turns.md).

**Showed** A backup that read an actor in mid-move could outrank a later one, so that letters had two turns again.

**Cause** The sum of a shard's versions included those of unacknowledged handovers. Such a record becomes a pointer with no rise of its generation, so the sum fell.

**Fix** Only the versions of residents count. A resident leaves only under a higher generation. It costs nothing.

**Test** `BackupOrderTest#theProgressOfAShardNeverFallsWhileAnActorMovesAwayAndBack`.
