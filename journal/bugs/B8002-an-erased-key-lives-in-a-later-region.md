# B8002. An erased key is deleted in one region and alive in another

**Fixed.**

**Found by** A scripted attack on the restore, in the simulator.

**Showed** A cluster of three regions is backed up. A fourth joins and mints a key, whose actor is then erased. The backup is restored whole into four regions, with `former_regions = 3`, as the backup advises.
In the heir the key's calls are rejected as deleted. In the fourth region they are confirmed, by a new actor. So the key has two homes, and the erasure is not final. The old data does not come back.

**Cause** `CutShard.erase` writes the mark and its pointers only in the backup's regions. The fourth region gets the id that the key names, finds no row, and creates the actor, since a minted key needs no claim.
By reading, a region that joins after the restore does the same.

**Fix** A new cluster retires every id that an erased key names. A restore actor by actor has given some out by then, so it also sends every region a pointer to the mark.
To refuse a lower `former_regions` would have made the operator found the cluster twice.

**Test** `ErasedInBackupTest#anErasedKeyOfARegionThatJoinedAfterTheBackupTakesNoCall`.
