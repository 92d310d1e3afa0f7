# M121. A receipt was invalid once its region had left and joined twice

**Showed** Within 15 minutes of its verdict, a receipt got "another region issued this receipt" in the region of that very name. The heir still answered.

**Found by** a tester, on real processes.

**Cause** A region that joins again fetched, and answered for, only the receipts of the last bearer of its name.

**Fix** That bearer had fetched those of the ones before it, and left them to its heir. The heir now sends them too, and the region answers for every earlier bearer. It asks no other region than before.

**Test** `RejoinTest#aReceiptAnswersAtEveryLaterNamesake`, with two different heirs.

**Still open** Only the last bearer's clock comes along, and without a clock nothing proves that the records are whole. So an update that left no trace, because it was lost with its host, is not called *lost* after the second join: its receipt is *invalid* there.
The first heir calls it lost. The marked case is `RejoinTest#theSecondNamesakeKnowsThatAnUpdateWasLost`. Handing on each bearer's clock should mend it, and has not been tried.

**Cost** A region that joins for the third time or more may fetch more before it is ready. No format has changed.

**Attacked on real processes** A region left and joined three times, with two heirs by turns, and issued a receipt each time. In the one run, every earlier receipt was confirmed with its version after each join. No node failed meanwhile.
