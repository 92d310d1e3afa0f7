# M83. A state that only a stand-in had shown was taken back by a failover

**Fixed,** but for the stated limit of [M82](M82-a-view-goes-back-on-a-slow-store.md#without-the-sequencer).

**Showed** A store was away, and a stand-in showed the sequencer's state of an actor that the region had never stored. The host died, and the store came back with commits of 0.6 s or more.
The successor showed the empty actor for a moment, and called it stale. Nothing confirmed was lost. A stored copy that had stopped following went back in the same way, to its stored state.

**Found by** a developer, while mending [M82](M82-a-view-goes-back-on-a-slow-store.md).

**Cause** A stand-in left no subscription, so no sequencer owed the successor anything, and its copy was merely cold. It looked for its sequencer through its own store, which outlasted its wait.
The fix of [M80](M80-a-late-shard-and-a-late-sequencer.md) ended that wait sooner still. And a copy that did not follow, or was about to stop, threw a push away.

**Fix** A stand-in's state is now owed like any other that was shown unsaved.

- A sequencer answers a glance only once it has saved the asker's region as a follower. So it owes that region a push until the state is saved there, and names the actor to the shard's next owner.
- A copy takes and saves a push even if it does not follow. So the successor stores the state without being called.
- A cold copy that may be owed a push waits in full, as a stored one does. If it has not found its sequencer after 300 ms it asks every region, which needs no store. The sequencer then has its 0.9 s afresh.

A view still goes back if the sequencer is out of reach or 0.9 s late before the successor has the state, as [the promises](../../docs/promises.md#views-do-not-go-back) say.

**Test** `UnsavedViewTest#norDoesOneThatAStandInShowed`, `#evenOfACopyThatWasLongUnused`, `#whatAStandInShowedIsSavedByItsSuccessorUnasked` and `#theSequencerKnowsWhatItHasShownThoughItRestarts`. Each fails without the fix, the first with commits of 0.6 s or more, and the second only for a copy that had stopped following, with commits of a second.

**Cost** A glance bears a subscription (wire format 5). A stand-in's first glance costs its sequencer a write, and that sequencer stays active and repeats its push, every 3.2 s at length, until the store is back.
A stand-in gets no state from a sequencer in its own region that it did not follow already, since that write cannot be made. It starts from the empty actor if the region never stored the copy, and otherwise refuses.
The time-out of M80 can now strike a cold copy too, if its sequencer was active as the shard moved.

**Attacked on real processes** A proxy held one region's requests to PostgreSQL, and stand-ins showed 90 actors that it had never stored. A node was killed, and the store came back with each request 0, 0.3 or 0.7 s late.
In about 24,000 answered reads no view went back, and a later update showed within 3 s. The build without the fix was not run. Stalled disks under Raft took nothing back either, but seemed to bring no stand-in into play. There, some cold copies showed the empty actor for as long as the stall lasted ([M141](M141-a-cold-copy-stays-empty-while-syncs-stall.md), older, and mended).
Another fault showed: a read that had waited 0.8 to 0.9 s as the store was found to be stalled was refused before its stand-in had asked the sequencer ([M140](M140-a-stand-in-refuses-before-it-asks.md), older, and mended).

**Without the sequencer** A stand-in now tells its neighbours what it shows, as a loaded copy does. So its view too goes back only if they have died with it. `ViewFloorTest#theSuccessorShowsItWithoutTheSequencer` holds that.

**Test of the limit** `ViewFloorTest#afterAPowerCutInAPartitionTheViewGoesBackAndSaysThatItIsStale`.
