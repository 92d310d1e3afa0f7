# O904. The repeat of a numbered key was confirmed after a restore had undone it

**Fixed.**

**Found by** a test of the operator's tools from outside.

**Showed** A multi-instance actor went back in a restore. The repeat of an update that it now lacked was told `confirmed` by the region that had taken it. An ordinary key was rightly in doubt.

**Cause** A named update's verdict bears the actor's era. Those of numbered updates are kept in runs, in their client's account, and had none.

**Fix** An account stores the era of its last confirmation, and the number below which its confirmations are from before a restore. A repeat of one of those is in doubt, also at the region's heir. Receipts go on saying what they said.
To note the numbers when the copy hears of the restore would miss the accounts that lie in pages, or at an heir.

It costs a few bytes in each account, in disk format 7, once the cluster has had a restore. An heir does not know the actor's era, so it doubts all confirmations from before any restore.

**Test** `RestoredOutcomesTest#norForThatOfANumberedKeyAndNorDoesItsHeir`.
