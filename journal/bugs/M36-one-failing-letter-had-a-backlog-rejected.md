# M36. One failing letter had a partition's backlog rejected

**Showed** During a cut, a shared actor sent one empty letter to the far side. After the cut, sound updates of that side's backlog were rejected for lack of room, though their letters were for a healthy third region.

**Cause** [M18](M18-backlog-of-letters-was-rejected.md)'s fix gave up waiting as soon as any receiver kept failing, however little room its letters took.

**Fix** A batch waits for the letters of the other receivers, unless those of failing ones have over half the room. That left [M37](M37-a-backlog-outruns-the-next-delivery.md).

**Test** `SharedOutboxTest#soItIsThoughOneSmallLetterHasBeenFailingThroughoutTheCut` failed without the fix.

**Cost** An update that lacks room while failing receivers have less than half of it waits for the other letters before it is rejected, and the actor's other updates with it.

**Attacked** Someone who did not write the fix read its change, and found nothing. No test was written against it.

**Found by** A reviewer who was trying to break the fix of [M18](M18-backlog-of-letters-was-rejected.md).
