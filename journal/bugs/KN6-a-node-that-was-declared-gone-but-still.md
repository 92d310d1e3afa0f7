# KN6. A node that was declared gone but still runs can serve as a second group

**Open.**

**Found by** A reading of the project's own records.

**Showed** A node that was declared gone but still runs can serve as a second group, with a member that the old disks do not know of.

**Takes** operator, and old disks. **Evidence** reading.

**Why no fix is possible** Of the three members that the old disks name, one was replaced long ago, one is put back to before that, and the third is declared gone. No configuration names the replacement. The first two have the same disks and hear the same
whether the third is dead or only cut off. If it is dead, `tern gone` must let them go on. So only the operator can keep this from happening, by stopping a node before he declares it gone, or by listing every store node in `store.seeds`.

**Test** `SilentLossesTest#norDoesItIfNoConfigurationNamesItsFellow` is expected to fail. `#aMemberThatWasDeclaredGoneLeadsNoSecondGroup` has the lists, and passes.
