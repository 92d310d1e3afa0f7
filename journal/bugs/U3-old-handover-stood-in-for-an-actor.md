# U3. A backup that was called whole held an old handover in place of an actor

**Showed** Ana moved west to south, unacknowledged, confirmed two updates, and moved on during a backup. The restore gave her neither.

**Cause** Any record of a handover counted as holding its actor, so she was not looked for again.

**Fix** A handover holds its actor only while no region knows of a later generation.

**Test** `BackupGapsTest.anUnacknowledgedOldHandoverDoesNotStandInForAnActorThatMoved`, the first case. It fails without the fix.

**Cost** Such a shard is read once more.

**Attacked** By reading only, with moves under the hold on letters. Nothing was found.

**Found by** The reviewers of `675720e5`.
