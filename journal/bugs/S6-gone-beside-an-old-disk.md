# S6. Declaring a node gone can put a single-instance actor in two regions

**Showed** An actor moved from virginia to oregon. Virginia then had a dead node, an old disk and a laggard, and took the word `gone`. Both regions confirmed appends.

**Cause** The guard goes past a possible loss on the word `gone` alone.

**Fix** In part, by [S7](S7-old-disk-beside-a-bad-one.md)'s. If the disk is shown to be old, `gone` is not enough, and the group waits for `accept-loss`, which a cluster of several regions refuses. **Still open** for a copy from the laggard's last two seconds or later.

**Test** `SilentLossesTest.aLaggardStopsADiskThatIsOlderThanItselfThoughTheThirdMemberIsDeclaredGone` and `GuardTest.aDiskThatIsShownToBeOldCountsAsAnEmptyOne`. `declaringAMemberGoneBesideAnOldDiskAndALaggardLosesNothing` is marked. The first case takes such a recent copy, and still forks: `./tern bugs S6`.

**Cost** That of S7.

**Attacked** By reading, and with [S20](S20-sighting-beyond-every-log.md), in which `gone` went past an entry that was known to be committed.
