# L6. A stopped store fills the heaps of every region

**Shows** One region's disk is full, and two others send its actors 17 MB of updates a second. With heaps of 512 MiB, its node dies within 40 s, and the others
each hold 250 MiB. All the updates were confirmed after a restart.

**Cause** A sequencer grants 30 MiB of credit for each actor and region, and no budget of the host counts its inboxes. A copy keeps what it has sent in memory
until the verdict.

**Fix** Not tried yet. Charge the inboxes to a budget, and drop batches beyond it, since they are sent again. Let a copy drop a sent batch from memory.

**Test** `./tern bugs L6`.
