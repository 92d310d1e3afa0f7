# M170. A receipt was invalid at its heir, once that had left and joined again

**Showed** Frankfurt issued a receipt, and left to Oregon. Oregon left to Virginia, and joined again. Within 15 minutes of the verdict, the receipt was *invalid* in Oregon. Virginia still answered.

**Found by** a tester, on real processes.

**Cause** A region that joins again fetched the receipts that earlier bearers of its name had issued, but not those that they had inherited.

**Fix** It fetches, and answers for, those of every region whose line of heirs passes through an earlier bearer. They come from the same heir, in the same pages.

**Test** `RejoinTest#aReceiptAnswersAtTheNamesakeOfItsHeir` fails without the fix.

**The rest** At first the issuer's clock did not come along, so the receipt of an update that was lost with its host was *invalid* there. [M121](M121-a-receipt-after-two-leaves.md) has the fix.
`RejoinTest#theNamesakeOfAnHeirKnowsThatAnUpdateWasLost` was marked as failing, and passes.

**Cost** A region that was an heir, and joins again, may fetch more before it is ready. No format has changed.
