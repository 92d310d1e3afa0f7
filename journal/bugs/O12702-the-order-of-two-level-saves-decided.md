# O12702. Of two saves with the same version and clock, either was used

**Showed** In the simulator. Two saves of a region's disks differed only in a tentative update that the later had in its journal. Which of them a restore used followed from their checksums, and the earlier lost that update.

**Cause** Sources were compared by each actor's version, and then by a clock that is saved every 30 s.

**Fix** That of [O11603](O11603-an-unconfirmed-tail-beats-the-last-backup.md): a save gives way to one whose marks go on from its own.

**Test** `UnconfirmedTailTest.ofTwoSavesWithTheSameVersionAndClockTheLaterIsUsed`.

**Found by** Reading the changed commands.
