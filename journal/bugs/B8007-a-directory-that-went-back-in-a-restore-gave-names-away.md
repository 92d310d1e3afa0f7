# B8007. A directory that went back in a new cluster's restore gave its names away

**Fixed.**

**Found by** `ForgottenNamesTest#andADirectoryThatGoesBackInTheMiddleOfIt`, once an unrelated read had changed its timing.

**Showed** A new cluster is restored actor by actor, and its directory goes back to before the restore. The restore ended well, but a call then created a second, empty actor under a restored name.

**Cause** Regions that wait for a restore have no id, so the cold start awaited nobody. If a region was asked for its topology first, it was awaited from then on. If the command proposed that topology first, it never was.

**Fix** Every change that gives the waiting regions their ids begins a round of [the check](../directory-check.md), as that of a whole backup did already.

**Test** The same, which now also proposes the topology again by script.
