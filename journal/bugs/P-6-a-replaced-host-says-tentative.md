# P-6. A replaced host said `tentative` of a receipt whose verdict its region had given

**Showed** One node said that a receipt is `confirmed`. 1.7 s later an isolated node of that region said `tentative`, though it refused views by then. That was 2
of 5,010 inquiries, in one of [two runs](../promise-runs.md).

**Cause** It is not that of [M19](M19-a-receipt-goes-back-to-tentative.md). `Inquiries` gave that answer at once, and did not ask whether its epoch is contested.

**Fix** It asks what a view asks. A host that may have been replaced refuses, and one whose epoch is contested waits for a fence check.

**Test** `TwoCopiesInOneRegionTest#theReplacedHostDoesNotCallAReceiptTentativeThatItsSuccessorHasConfirmed` failed before and passes.

**Cost** Such a host refuses inquiries after updates that are still tentative.

**Attacked** `./tern promises pauses`, the first case, was run once more, and R24 held in all of 5,184 inquiries. One run proves little, since the fault was rare. By reading, nothing was found.

**Found by** The tester who ran the check of the promises.
