# O12702. Of two saves with the same version and clock, either was used

**Showed** In the simulator. Two saves of a region's disks differed only in the rejection of a keyed update. Which of them a restore used followed from their order or their checksums. After the earlier, a repeat of that update was applied.

**Cause** Sources were compared by each actor's version, and then by a clock that is saved every 30 s.

**Fix** That of [O11603](O11603-an-unconfirmed-tail-beats-the-last-backup.md): a save gives way to one whose marks go on from its own.

**Test** `UnconfirmedTailTest.ofTwoSavesWithTheSameVersionAndClockTheLaterIsUsed`.

**Found by** Reading the changed commands.
