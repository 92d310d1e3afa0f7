# S12. A founder whose folder vanished under it took the empty folder for its first disk

**Showed** Two replicas' folders were emptied under nodes that had run since the founding. They reopened, followed the laggard and reported good health, and 20 confirmed entries were gone.

**Cause** The right to found held for the life of the process, so neither was marked as emptied.

**Fix** A replica loses that right once it has held an entry (`GuardedReplica.mayFound`).

**Test** `EmptiedMajorityGapsTest.foundersWhoseFoldersVanishUnderThemCountAsEmptied`, the case that showed it, fails without the fix and passes with it.

**Cost** None.

**Attacked** By reading: a run that fails before it has opened, and a node that restarts. Nothing was found.

**Found by** The reviewers of `675720e5`.
