# D23. A malformed call took somebody's update out of a view, and the update was then confirmed

**Showed** A cut-off copy accepted an update that counted a line and stored half an emoji. After a call with malformed arguments the view lacked that line.
Another update replaced the string, and after the cut both were confirmed.

**Cause** [D20](D20-one-string-slowed-a-whole-view.md)'s fix left an unsavable update out after any undo, because the sequencer rejects it at the same undo.
But an invalid or refused call is not journaled, so the sequencer never makes that undo.

**Fix** Only a rejection, which is journaled, has an update left out.

**Test** `UnfitViewTest#aCallThatIsNotJournaledTakesNoUpdateOutOfTheView` failed without the fix.

**Cost** While a view cannot be saved, each invalid call repeats the updates since its checkpoint, as before D20's fix. That is up to half a second of them.

**Attacked** Someone who did not write the fix read its change, and found nothing. No test was written against it.

**Found by** A reviewer who was trying to break the fix of [D20](D20-one-string-slowed-a-whole-view.md).
