# U2009. An expiry that was added again, or shortened again, deleted actors that had had no update

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** Three builds had terms of 90 s, none and 30 s. An actor whose only update came under the first was deleted after 90 s. So it was with a day in place of none.

**Cause** When the first term's reminder came due, `ActorExpiry` went by the running build alone. Nothing recorded the build between.

**Fix** Each shard keeps the `ExpiryTerms` of the builds that have hosted it, and an actor has the longest since its last update. It takes that along when it moves, and a backup holds the record for its restore. To wake every actor at a deploy would cost too much, and to record terms in the topology would make going back to a build wait for the directory.

Builds that ran before disk format 7 left no trace of their terms. So a term of theirs deletes nothing, and such an actor expires only after its next update. A restore goes by the builds up to its backup, and the running one.

**Cost** A shard writes once when its terms change. Disk format 7 adds them to a shard's own row, and a number to an expiry's reminder.

**Test** `AlarmsTest#aShorterTermDoesNotUndoALongerOneThatTheActorSleptThrough`, and `RestoredExpiryTest`.

`AlarmsTest#aTermOfDiskFormat6CountsOnlyFromTheNextUpdate` has the old terms.
