# W21. After a `latest` query threw, its caller was shown an older view

**Showed.** A `latest` query threw on version 3. The same client asked its `confirmed` view next, and got a result from
version 2.

**Cause.** W3 gave a basis to a copy's rejections only. The sequencer's had none, so the caller learned no version from it.

**Fix.** `OwnedActor` gives a multi-instance actor's rejection of a query its version, and `Envelope` carries that between
regions.

**Test.** `RejectingQueryTest.aLatestQueryThatThrewIsNotFollowedByAnOlderView` failed without the fix.

**Cost.** The next view waits, or is refused, as it does after a result. It is part of wire format 4.

**Attacked.** By reading: each writer of an answer between a sequencer and a caller, and a restored sequencer. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [W3](W3-query-threw-on-an-older-view.md).
