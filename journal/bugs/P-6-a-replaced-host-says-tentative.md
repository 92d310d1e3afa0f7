# P-6. A replaced host says `tentative` of a receipt whose verdict its region has given

**Shows** One node says that a receipt is `confirmed`. 1.7 s later an isolated node of that region says `tentative`, though it refuses views by then. That was 2
of 5,010 inquiries, in one of [two runs](../../audit/promises/RESULTS.md). Nothing was mended between them.

**Cause** It is not that of [M19](M19-a-receipt-goes-back-to-tentative.md). `Inquiries.tell` answers at once, and does not ask `Tenure.uncontested`, as
`Anteroom` does for views.

**Fix** Not tried yet. Hold or refuse that answer while the epoch is contested.

**Test** `TwoCopiesInOneRegionTest#theReplacedHostDoesNotCallAReceiptTentativeThatItsSuccessorHasConfirmed` is expected to fail. Its update has no idempotency
key: with one, the isolated host timed out instead. `./tern promises pauses` shows it with keys in line R24, but not in every run.
