# U2011. A resting copy missed a field that was added, moved and dropped

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** A cut-off copy showed a confirmed balance of 0, which had been 900 at every version.

**Cause** After U902, a prefix from before a drop was refused only if it held something dropped.

**Fix** Every prefix from before a drop is refused until its sequencer has been heard.

**Test** `RestingCopyDropTest#untilThenItShowsNothingThatNeverWas`.
