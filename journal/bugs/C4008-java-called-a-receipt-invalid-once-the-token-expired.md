# C4008. The Java client called a confirmed update's receipt invalid once its token had expired

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** `inquire` and `follow` answered *invalid*, the word for a call that changed nothing. After `renewToken` the same receipt was confirmed.

**Cause** [C1005](C1005-a-confirmed-receipt-is-invalid.md) was mended only in TypeScript and C#.

**Fix** A question that is turned away for its token leaves the update in doubt.

**Cost** None.

**Test** `SecurityIT#aTokenRunsOutOnAnOpenConnectionUnlessItIsRenewed` fails without the fix.
