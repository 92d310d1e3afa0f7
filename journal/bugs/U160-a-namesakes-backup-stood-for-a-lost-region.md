# U160. An empty namesake's backup stood for a lost region

**Showed** Oregon was lost, joined again, was backed up, and was then restored. It was lost once more. A restore from that backup gave up all 20 actors, with exit code 0.

**Found by** a tester, on real processes.

**Cause** [U2](U2-restore-from-a-backup-without-the-region.md)'s check follows a lost region to its heir, but a restore puts its actors in the region that has its name.

**Fix** A backup holds a region only if its earlier namesakes had been restored by then, or are in a backup themselves.

**Test** `RestoreCoverageTest#aNamesakesBackupHoldsALostRegionsActorsOnlyIfItWasTakenAfterTheirRestore` fails without the fix. The script that found it passed afterwards.

**Cost** Such a restore needs an earlier backup too, or `--without-backup`.

**Attacked** The first case was run again on real processes, and the second restore was refused and named the region. Reading found no way past the check, and no refusal of a backup that was taken after the namesake's restore.
