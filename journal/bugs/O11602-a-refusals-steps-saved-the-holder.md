# O11602. A refusal's steps saved the holder in place of its guest

**Showed** A promoted region was lost with its holder's machine. `tern promote --stopped` refused, and printed the steps of a restore. Their `tern backup --stopped` saved the holder's store, each step exited with 0, and the region's confirmed updates on that disk were gone.

**Cause** `promote` and `lose` find a promoted region's folder by themselves. `backup` needs `--guest`, which neither the refusal nor the manual named. And a restore knew only of the disks that it was given.

**Fix** The refusal prints `--guest` with the folder. `tern lose --stopped` records in the topology that disks are left (`LastCopies`). A restore that has no save of that region's own disks is then refused, until `--without-missing-shards` gives them up.

**Cost** One bit of a region's stored standing.

**Test** `RestoreAccountTest`, and `SpareAtALossTest.disksThatTheLossWasToldOfAreGivenUpOnlyByName`.

**Found by** A test of the changed restores from outside.
