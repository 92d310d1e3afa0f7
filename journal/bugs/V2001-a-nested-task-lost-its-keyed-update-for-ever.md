# V2001. A task within a task lost its keyed update at every try

**Fixed.**

**Found by** a check of clients' requests from outside, with slow disks and one kill.

**Showed** A task debited, and called a task that credited under an idempotency key. That credit was lost once, and never came.

**Cause** A task that had done nothing else was `Lost` itself, and its caller submitted it anew. The new task used the same key, and was told the same loss.

**Fix** A task whose lost update has a key of its own submits that anew itself, as one does that has made other updates.

**Test** `LostUpdateOfTaskTest#evenIfItIsTheOnlyUpdateOfItsTask`.
