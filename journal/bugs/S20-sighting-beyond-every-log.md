# S20. A group went on without an entry that one of its members knew to be committed

**Showed** By reading [S7](S7-old-disk-beside-a-bad-one.md)'s fix, and then in the guard's test. A laggard had seen A hold the committed entry 70. A came back empty, or was declared gone, and C on a copy that ended at 60, which nobody could show to be old. The guard admitted them all at 60, in silence.

**Cause** A sighting was held only against the member that it was of. But it names a committed entry, which some log must have.

**Fix** Sightings count as the commit mark does (`ReplicaStatus.knownCommitted`): if no log reaches one, the members salvage, and then wait for an operator. They also count when the terms after an accepted loss are chosen.

**Test** `RejoinGuardTest.anEntryThatWasSeenCommittedMustBeInSomeLog` fails without the fix. No whole cluster was made to show it.

**Cost** None: the wait comes only where a confirmed entry is in no log.

**Attacked** By reading: sightings beside a leader, a leaver, a member that is gone, and an accepted loss. Nothing was found.

**Found by** A reviewer who was trying to break a neighbouring fix.
