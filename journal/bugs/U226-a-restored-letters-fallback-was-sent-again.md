# U226. A restored letter's fallback was sent again

**Showed** A letter was rejected, and its `orElse` paid a third actor. The sender was then restored from before that, heard of the rejection anew, and paid the third actor again.

**Found by** A review of the restore, by reading.

**Cause** A doubtful letter's fallback was held back only if the receiver had forgotten the letter.

**Fix** The fallback of a rejected letter from before the restore becomes a dead letter of the cause `restored`. One to the sender itself is still sent, since what it did went back with the sender.

**Test** `DoubtfulEffectsTest.norIsAFallbackSentAgainIfItsLetterIsRejectedAgain` fails without the fix.
