# V11002. A dated repeat after 20 minutes ran again on another region's view

**Fixed.**

**Found by** A check of clients' records against the promises, in runs of half an hour.

**Showed** A keyed update was repeated with its date through a second region, over 20 minutes later. That region's view had it twice until the verdict.

**Cause** A copy took a key for new 20 minutes after its confirmation, whatever the call's date said. Only a shard that had forgotten outcomes of its own turned old dates away.

**Fix** A key that the copy still has is matched by the call's date too. One that it lacks is in doubt, if the call is so old that the key may have expired.
This is a part of [one rule](../keys-of-other-regions.md#no-key-is-missing-without-a-trace).

**Cost** In a cluster of several regions, a shared actor's keyed update that first arrives over 19.5 minutes after its key's date is in doubt on a quiet shard, as it was on a busy one.

**Test** `MissingKeysTest#aLateRepeatThatBearsItsDateIsNotShownTwice`, and `RepeatsInViewsTest`.
