# A10609. A refused call was applied

**Fixed.**

**Found by** A reading of the design, and a test from outside with moving purses and large queries.

**Showed** With standbys and no fault, 1 to 5 of some 3,000 refused payments were applied. Hundreds of forwarded queries ran twice.

**Cause** An [early message](../early-messages.md) was sent twice, and the inbox passed over the second if it remembered the first. It forgot once 2 MiB were held, and kept no record if the second came first.
A busy host refused one copy and applied the other. The simulator excused any refusal near a repeated message, since TCP repeats none.

**Fix** The message is sent once. The sender's word is a short release, and a full inbox hands a message back unread. So it is in one place at a time, whatever is forgotten, and through a pause or a restart of the receiver.

The simulator excuses no refusal. Its network still repeats a client's attempt, but only one that was answered with something other than a refusal. It no longer repeats a forwarded one.

**Cost** A message that is handed back takes a round trip more, and its sender sends none early for a second. All others take half the bytes.

**Test** `EarlyInboxTest#inAnyOrderAndUnderAnyLoadEachIsReadOrReturnedOnceAtMost`.
