# K904. The receipt of a confirmed update later said that it was lost

**Fixed.**

**Found by** A test from outside of what follows once outcomes are forgotten.

**Showed** A player's number 2 was confirmed at a multi-instance actor. He was away for 20 minutes, and then sent number 1. The receipt of number 2 now said "rejected, lost: submit it again".

**Cause** A copy's account of a client vouched for every number from the lowest that it knew. But this account was his second, and number 2 had gone with the first.

**Fix** `ClientVerdicts` keeps the time of its opening, and vouches only for updates that were still recent then. No earlier account of such an update can have been closed. Receipts, an heir's too, and a caller's tracks all ask there.

**Cost** A few bytes for each account, in disk format 7. One from an older disk vouches as it did, until it is closed. An account that is rebuilt from the journal counts as opened then,
so after a failover a client that has been away for 19 minutes may be told that an outcome is unknown, where it was told that the update was lost.

**Test** `ManyPlayersTest#aLowerNumberAfterALongSilenceDoesNotMakeAConfirmedUpdateLost`.
