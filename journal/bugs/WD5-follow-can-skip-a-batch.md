# WD5. `tern follow --cursor-file` can skip a batch for good

**Fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** The cursor is saved once a batch is printed. If the pipe's reader dies before it has dealt with that, the batch is not given again, though the feed promises each change at least once.

**Fix** The cursor passes only what is known to be kept. `--into PROGRAM` goes by the program's exit code, and a file is synced first. A cursor file with a pipe is refused.
A first fix saved the cursor if the pipe's reader had read all and was still there half a second later. But a reader can fail after the end of its input, and nothing in a pipe shows that.

**Test** `FollowIT`.
