# A9005. A directory's log from before the restore granted names, and one got two owners

**Partly fixed.** No release had it.

**Showed** A cluster had been restored from a whole backup. Its directory then went on from a log in which it still awaited that backup, as old disks or [a rebuild](../directory-members.md) can make it.
A call in the next second, from a region that did not hold the actor, created it again and was confirmed.

**Found by** Reading the fix of [A9002](A9002-a-rebuilt-directory-never-took-its-backup.md). The case that had covered such a log waited 20 s before it asked.

**Cause** No region has an id in that topology, so [the check](../directory-check.md) awaited nobody. Names were granted until some coordinator next polled, and gave its topology back.

**Fix** No claim or peek is binding while the directory's topology awaits a backup. No host asks for one then, unless the log is old.

**Test** `RebuiltDirectoryTest#aLogFromBeforeThatRestoreGrantsNoNameThatIsAskedForAtOnce`.

**Cost** Each entry of claims reads the topology's regions, where it only counted them. That was not measured.

**Left** By reading, `hasAllClaimsThrough` also holds in that second. So a host whose store is away just then might take an actor for absent, in a tentative view.
Also by reading: when the topology is given back to such a log, a region that was lost since and is not yet restored is not awaited, as it would be [otherwise](G220-a-lost-regions-names-were-granted-before-its-restore.md).
