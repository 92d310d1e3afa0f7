# V10301. Two letters minted the same key

**Fixed.**

**Found by** A check of clients' records against the promises.

**Showed** Two senders whose ids had one 32-bit hash wrote to an actor in the same millisecond. Both turns minted the same key, so two matches became one actor. Nine million players have some 9,400 such pairs.

**Cause** A letter's turn was seeded by that hash and the letter's number.

**Fix** Every turn that no caller has named is seeded by the version that it follows: letters, reminders, timers, presence and parts of trades. No two updates of an actor follow the same version.

**Test** `TurnGateTest#lettersOfSendersWithOneHashDrawOtherNumbers`.
