# V2001. A task within a task lost its keyed call at every try

**Fixed.**

**Found by** a check of clients' requests from outside.

**Showed** A task took a fee, and called a task that bought under an idempotency key. That purchase was lost once, and never made.

**Cause** A task that had done nothing else was `Lost` itself, and its caller submitted it anew. The new task used the same key, and was told the same loss.

**Fix** That of [V2002](V2002-an-applied-key-was-told-lost.md). Nor is a task `Lost` itself for a key that it would give again.

**Test** `LostUpdateOfTaskTest#aPurchaseAfterAFeeIsMadeOnceThoughItsTradeWasLost`.
