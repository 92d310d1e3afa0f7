# O120. After a restore, a survivor's actors were created afresh

**Showed** Actors were on their way from oregon to singapore as that began to leave. Its heir was lost, and restored into virginia. Once singapore had left, calls at virginia found 62 of them empty, and oregon had deleted their state.

**Found by** A tester, on real processes.

**Cause** The restore found them alive, and left virginia pointers that named singapore. Once that had left, such a pointer led through a lost region, which was all that marked an actor as lost.
So virginia created them in a later generation, and acknowledged oregon's handovers as repeats. Had oregon been lost next, a second restore would have passed over its backup for the same reason.

**Fix** An heir creates an actor of a later generation only if its pointer names the lost region itself, and a restore gives each actor that it cannot find such a pointer. A handover to a leaver that a survivor still knows of is taken from the backup.

**Test** `OneLifeTest.anActorOnItsWayToALeaverWhoseHeirIsLostIsNotCreatedAfresh` and `andComesFromABackupIfItsSenderIsLostToo` failed before. The tester's script now passes.

**Cost** Such an actor waits for its sender. If two restores by an older release left a lost actor a pointer that names a leaver, that actor is no longer created when it is called.
