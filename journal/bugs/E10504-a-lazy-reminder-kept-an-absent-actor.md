# E10504. A lazy reminder kept an absent actor for ever

**Fixed.**

**Found by** A live-ops season that was played from outside.

**Showed** 10 of 10 actors with `@Expires` and a lazy reset never expired.

**Cause** The expiry's alarm woke the actor, which fired the lazy reminder first. That update began the term afresh.

**Fix** A deletion goes ahead of lazy reminders, and those run only ahead of another turn (`OwnLetters.deleteIfFirst`).

**Cost** Actors that this kept alive now expire, a whole term after their last update.

**Test** `TurnGateTest#aLazyReminderKeepsNoAbsentActorFromExpiring`.
