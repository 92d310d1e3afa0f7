# A9005. A directory's log from before the restore granted names, and one got two owners

**Fixed.** No release had it.

**Showed** A cluster had been restored from a whole backup. Its directory then went on from a log in which it still awaited that backup, as old disks or [a rebuild](../directory-members.md) can make it.
A call in the next second, from a region that did not hold the actor, created it again and was confirmed.

**Found by** Reading the fix of [A9002](A9002-a-rebuilt-directory-never-took-its-backup.md). The case that had covered such a log waited 20 s before it asked.

**Cause** No region has an id in that topology, so [the check](../directory-check.md) awaited nobody. Names were granted until some coordinator next polled, and gave its topology back.

**Fix** No claim or peek is binding while the directory's topology awaits a backup. No host asks for one then, unless the log is old.

**Test** `RebuiltDirectoryTest#aLogFromBeforeThatRestoreGrantsNoNameThatIsAskedForAtOnce`.

**Cost** Each entry of claims reads the topology's regions, where it only counted them. That was not measured.

**The same log showed an actor as absent.** A copy that could not reach its sequencer's store took the directory's word that the name had never been claimed.
It judged that word by a check which its host had polled up to a second before, so any log that had just gone back would do, and not only this one.
Now one replica looks at its check, its topology and the name together (`DirectoryCheck.provesAbsent`). The test is `#norDoesItShowThatAnActorIsAbsent`.

**And it did not await a region that was lost since.** When the topology was given back, that region's names were granted again before its restore, as in [G220](G220-a-lost-regions-names-were-granted-before-its-restore.md).
It is now awaited. The test is `#andItAwaitsARegionThatHasBeenLostSince`.
