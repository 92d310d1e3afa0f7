# O10208. A promotion took nothing from a disk that had caught up by a snapshot

**Showed** The one disk that was left of a cut-off region had caught up by a snapshot. `tern promote --stopped` said "took 0 entries", and exited with 0. All 800 updates since the cut were lost, though the disk held them.

**Cause** That log began after the standby's last entry, and the shipping took the gap for the end. So it did a cold start, and a log of another history.

**Fix** The promotion is refused before the fence, and names the way that keeps those updates: save the disks, declare the region lost, and restore. `tern lose` refused any region that could be promoted, so it now takes `--stopped` too, and goes by the same account.
A replica that is behind may bridge the gap with its own log. See [the last copies](../last-copies.md).

**Cost** That way is a restore, so running tasks get stuck and letters may become dead letters. A promotion still cannot fill a standby from a disk.

**Test** `OutrunDisksTest` follows the way to its end, and the seeds of `--kind copies` reach the refusal. It was also followed on real processes.

**Found by** A test of the operator's tools from outside, on real processes.
