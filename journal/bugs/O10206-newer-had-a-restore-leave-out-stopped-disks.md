# O10206. With `--newer`, a restore left out the stopped disks

**Showed** `tern restore --from MONDAY --newer TUESDAY --from DISKS` said "a newer backup is whole", and exited with 0. All 50 updates since Tuesday were lost.

**Cause** Every `--from` has the lowest rank, and whatever ranked below a whole backup was left out, even disks of unknown age.

**Fix** Rank proves nothing against a region that may be stale. `BackupSelection.replaces` leaves such a source out only if a whole backup shows that its region had been restored or promoted, or had left.

**Cost** Stopped disks beside a whole backup have a new cluster restored actor by actor, as they did without `--newer`.

**Test** `RestoreAccountTest`. The seeds of `--kind mixed` named disks in this order, but only those of a site that was given up, and after any restore they asked only for what the last backup had. Half of them now keep the lost region's disks, and may then lose no trade.

**Found by** A test of the operator's tools from outside, on real processes.
