# O11602. A refusal's steps saved the holder in place of its guest

**Showed** A promoted region was lost with its holder's machine. `tern promote --stopped` refused, and printed the steps of a restore. Their `tern backup --stopped` saved the holder's store, each step exited with 0, and the region's confirmed updates on that disk were gone.

**Cause** `promote` and `lose` find a promoted region's folder by themselves. `backup` needs `--guest`, which neither the refusal nor the manual named.

**Fix** The refusal prints `--guest` with the folder, and the manual says so.

**Limit** A restore knows only of the disks that it is given. One that leaves out `--from DISKS` after `tern lose --stopped` is not refused, since the topology does not record why a region was lost.

**Cost** None.

**Test** `RestoreAccountTest`.

**Found by** A test of the changed restores from outside.
