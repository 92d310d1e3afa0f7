# M37. After a partition, a backlog is still rejected if its letters are for a receiver that was failing

Open. It is what is left of [M18](M18-backlog-of-letters-was-rejected.md).

**Showed** During a cut, a shared actor sent one letter to the far side. That side accepted 30 updates which each sent the same receiver 200 kB. After the cut five were confirmed, and then came rejections for lack of room.

**Cause** A receiver counts as failing until its next delivery succeeds, which may be seconds after the cut ends. The backlog comes sooner.

**Fix** None was tried. To await one more delivery for every batch would stall the actor throughout a cut. A region's return could clear the failures of the receivers in it.

**Test** `SharedOutboxTest#soItIsThoughItsLettersAreForTheReceiverOfThatOne` is expected to fail.
