# WD5. `tern follow --cursor-file` can skip a batch for good

**Partly fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** The cursor is saved once a batch is printed. If the pipe's reader dies before it has dealt with that, the batch is not given again, though the feed promises each change at least once.

**Fix** The cursor passes only what is known to be kept. `--into PROGRAM` goes by the program's exit code, and a file is synced first. Into a pipe, the cursor is saved only at the end of `--until-caught-up`, if the reader has read all and is still there half a second later. An endless run into a pipe therefore repeats its changes at the next start.
Refusing a pipe with `--cursor-file` was rejected, since that is ordinary use.

**Left** A pipe's reader that fails only after the end of its input. Nothing in a pipe can show that; `--into` can.

**Test** `FollowIT`.
