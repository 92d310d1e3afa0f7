# O1002. A standby that returned on an old disk stayed ready, and never caught up

**Fixed.**

**Found by** A test of the operator's tools from outside.

**Showed** A holder of one node was started on an older copy of its disk. Oregon went on confirming marked updates, and its standby was shown as ready. A promotion gave up the old site, and then failed.

**Cause** A leader believed the most that a holder had ever said it held. It sent only what followed that, which the standby could not take, and counted what the spare took beyond the gap as stored.
A promotion looked for a gap only after it had sealed both.

**Fix** A standby or spare that answers with less than it had acknowledged before the request was sent ends the term. Nothing more counts as stored under it, and in the next the standby catches up or is filled.
A promotion also checks, before it changes anything, that the standby has all that the spare was told it had.

**Test** `SitesTest#aStandbyThatReturnsOnOldDisksCatchesUp` and `#aSiteIsNotGivenUpForAStandbyThatHasGoneBack`.
