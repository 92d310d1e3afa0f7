# V2003. A lost call that a task did not wait for was dropped

**Fixed.**

**Found by** a check of clients' requests from outside.

**Showed** A task took a fee, started a purchase without chaining to it, and returned. The trade was lost in a cut. The task was confirmed, and nothing was bought.

**Cause** A run looked for uncaught failures only if the task's future had failed.

**Fix** A loss that comes after the task has returned, and meets no handler, is submitted anew too. The task is in doubt until then.

**Test** `LostUpdateOfTaskTest#aPurchaseAfterAFeeIsMadeOnceThoughItsTradeWasLost`.
