# E10501. A cleared actor rejected every task

**Fixed.**

**Found by** a season of a game, played from outside on real processes.

**Showed** Ten of ten players who had closed their accounts could not sign up again by a task. A task that called such a task ended half done, and 50 gold of 200 was gone.

**Cause** `Ownership.startTask` took an actor whose state had ended for a deleted one.

**Fix** It asks whether the actor is deleted, as a copy does.

**Cost** None.

**Test** `BegunTasksTest`, whose ferrymen and helpers may be cleared before and during their errands.
