# O11602. The steps of a refusal save the holder's store, and not the promoted region's

**Open.**

**Found by** a test of the operator's tools from outside.

**Showed** oregon had been promoted onto virginia's machine, which was cut off, restarted and was lost but for its disk. `tern promote oregon --stopped` refused, and printed `tern backup --stopped NODE.toml --to DISKS`. That saved virginia's store. It, `lose --stopped` and `restore` all exited with 0, and 30 of 30 confirmed updates on that disk were gone. The only hint was `[virginia]` in the backup's output. It showed in one run of two.

**Cause** `Leftovers.refusal` names no `--guest`, and nor does that section of the manual. `promote` and `lose` find the guest by themselves, and `backup` does not. The topology does not record that `lose --stopped` was granted for the disks' sake, so `RestoreAccount` never asks for them. By reading, an operator who forgets `--from DISKS` has the same loss.

**Left to try** No fix was tried. Print `--guest` with `StoppedNodes.guestOf(region)`. Record a loss for the disks' sake, and have the restore refuse until it has a backup of that region's own disks, or a waiver. Until then, add `--guest` when you save the disk of a promoted region.

**Test** None yet.
