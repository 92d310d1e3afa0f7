# M170. A receipt was invalid at its heir, once that had left and joined again

**Showed** Frankfurt issued a receipt, and left to Oregon. Oregon left to Virginia, and joined again. Within 15 minutes of the verdict, the receipt was *invalid* in Oregon. Virginia still answered.

**Found by** a tester, on real processes.

**Cause** A region that joins again fetched the receipts that earlier bearers of its name had issued, but not those that they had inherited.

**Fix** It fetches, and answers for, those of every region whose line of heirs passes through an earlier bearer. They come from the same heir, in the same pages.

**Test** `RejoinTest#aReceiptAnswersAtTheNamesakeOfItsHeir` fails without the fix.

**Still open** As in [M121](M121-a-receipt-after-two-leaves.md), the issuer's clock does not come along. So an update that was lost with its host is not called *lost* there, and its receipt is *invalid*. The heir's heir calls it lost.
The marked case is `RejoinTest#theNamesakeOfAnHeirKnowsThatAnUpdateWasLost`. Handing on each clock should mend both, and has not been tried.

**Cost** A region that was an heir, and joins again, may fetch more before it is ready. No format has changed.

**Attacked, by reading** No wrong answer was found. No clock is fetched for an inherited issuer, and the last bearer's vouches for that bearer alone. So a fetch that is partial, skipped or served by an older release can make a receipt *invalid*, but not *lost*.
