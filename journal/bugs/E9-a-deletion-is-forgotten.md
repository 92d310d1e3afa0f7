# E9. A deletion that fell due during a ban was forgotten

**Showed** A confirmed `deleteAfter` fell due under a ban. An hour after the release the actor still lived, and its last letter was never sent.

**Cause** `ActorEffects.expire` put the deletion back only if it was refused. A ban, a stop or a bug in `@OnDelete` dropped it.

**Fix** It is put back unless it was made or deliberately rejected, for as long again as it is overdue: from 5 s to an hour.

**Test** `AftermathTest#aDeletionThatFallsDueDuringABanIsNotForgotten`, the first case, and `#aDeletionThatWasStoppedIsMadeOnceItCanBe`. Both fail without the fix.

**Cost** An `@OnDelete` that always fails is run once an hour, for each such actor, until a build mends it.

**Attacked** By reading: a deletion that is refused, stopped or set aside is put back. Nothing was found.

**Found by** The reviewers of `675720e5`.
