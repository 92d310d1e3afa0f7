# M901. A failover takes confirmed updates out of the default view, though the sequencer is prompt

**Open.** No fix has been tried.

**Found by** A test of shared actors from outside. The cause is from reading.

**Class** wrong answer. The answer does carry `staleMs`, and later ones are right again.

**Promise** docs/promises.md, "Views do not go back": the successor "asks for it before it answers. Only if that is out of reach, or 0.9 s late, does the view go back". The known M82/M83 need a sequencer that is away or late. Here it confirmed its own updates within 85 ms throughout, and the same copies' `confirmed` views held.

**Takes** a region's store over a second late (syncs of 1.5 s), one node of it killed, and a shared actor with a queue there (about 45 updates a second).

**Expected** Oregon's tentative (default) view keeps the 51 confirmed entries of Virginia's that it had shown. **Got** 48, at each of five actors, in the first run.

**Cause (by reading)** the successor builds its first view in the background on the stored, older prefix, while calls wait for the sequencer. The pushed state is shown only when that wait ends (`core/copy/PushReceiver.java`). The calls are then served from the old view: `core/copy/TentativeView.java` does not make them wait for the rebase, and `rebaseOnDemand` does nothing for a queue of over 128. A short queue does the same, probably when its rebase outlasts the first slice of 5 ms. A view should not serve while `mayHaveGoneBack` until it rests on the push that ended the doubt.

**Test** `./tern bugs M901` is expected to fail.
