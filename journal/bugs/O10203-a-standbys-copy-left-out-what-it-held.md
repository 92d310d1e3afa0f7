# O10203. A standby's copy left out marked updates that it held

**Showed** A region that was founded with three groups was destroyed with its spare, under load. A restore from `tern backup --stopped --guest` lacked 17 of 2,361 confirmed `@Survives` updates.

**Cause** A standby holds an entry back until it hears that the entry's needs are stored. The reader applied such entries only in a store that had grown, only in a group's first history, and only if their needs were met by the groups at hand.

**Fix** `StandbyEntries.applyAllHeld` applies all of them, in each history of each group. Each was committed, and a restore goes actor by actor.

**Cost** The copy may hold an effect without its cause, as any stopped disks may.

**Test** The seeds of `--kind copies` look for each confirmed write in the bytes of the standby's files, and require it in the copy.

**Found by** A test of the operator's tools from outside, on real processes.
