# WD5. `tern follow --cursor-file` can skip a batch for good

**Open.**

**Found by** A reading of Tern's defaults and documents.

**Showed** The cursor is saved once a batch is printed. If the pipe's reader dies before it has dealt with that, the batch is not given again, though the feed promises each change at least once.

**Left to try** Have the reader save the cursor, or acknowledge each batch.

**Test** None.
