# D431. A coordinator's wake-up mark can be dropped before its header is saved

Found by reading, and not run.

**Would show** After two crashes under load, an actor's letters and ticks wait until something calls it. Nothing is lost.

**Cause** When its last ticket is applied, a coordinator saves its header only in its next turn, which load can put off to a later batch. A `pursue` meanwhile deletes its mark in the outbox. After a crash between the two batches the header still has the ticket, so `assumeMark` takes the mark to be stored. A letter or tick that is added before that ticket is applied again gets none, and the owner after a second crash does not wake the actor.

**Fix** The mark stays until the batch that saves the header.

**Test** None. It needs a turn that is put off for lack of time, with a crash just then.
