# P4201. The check timed a receipt from another receipt's call

**Fixed.**

**Found by** The tracing of a broken R9 in the scenario `regions`.

**Showed** An update was said to be tentative after 51 s. It had been confirmed within 0.3 s. Its key was repeated 51 s later in another region, whose own receipt had its verdict after 0.8 s.

**Cause** The judge counted from the update's first tentative answer, whichever receipt was asked for.

**Fix** It counts from the first call that was given that receipt. The limit is unchanged, and every receipt is still held to it.

**Cost** None.

**Checked by another** It is as strict: late receipts that were planted in a record still break R9. The self-test covers only an answer that names no receipt.

**Test** The record of that run, judged again. The self-test's late receipt still breaks R9.
