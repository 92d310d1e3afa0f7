# M80. A tentative read timed out in a healthy region, after two waits in a row

Partly fixed. It still can at a copy whose earlier host may have shown more: one that crashed, or left with a state unsaved. `UnsavedViewTest#theWaitThatPreventsThatDoesNotMakeAReadTimeOut` shows that, and is expected to fail.
That wait is chosen: to end it sooner is what took views back. There a call could only be answered in time by showing what may be older.

**Showed** Seed 280939677419 of the kind `calls` broke `CutOffRegionServes` (promise 5). Later seed 221 did, with a tentative update after a planned move.

**Cause** The shard had just moved, and opened 0.95 s later, when another region that was restarting had given its mark. The copy then began to wait 0.9 s for its sequencer, in that same region.
The read had come 0.75 s earlier, and had 1.4 s. [P-14](P-14-a-read-is-refused-as-a-store-stalls.md) is the sibling.

**Fix** The wait for the sequencer ends 200 ms before a held call would time out, and that for the shard's clock 100 ms before.

**Test** `WaitsTest#forTheCopyToLoadAndThenForItsSequencer` fails without the fix. The seed passes too, but other fixes have changed its path.

**Cost** Such a call, and those held with it, get the cached prefix sooner. It says how stale it is.

**Attacked** The shorter wait let views go back after a failover. That is mended for stored copies ([M82](M82-a-view-goes-back-on-a-slow-store.md)) and for cold ones ([M83](M83-a-stand-ins-view-goes-back.md)). Both wait in full again if an earlier host may have shown more.

## After a planned move

**Cause** A new host could not tell a planned move from a crash. So it waited in full wherever a sequencer was active, though the last host had shown nothing unsaved.

**Fix** An epoch that ends in good order leaves a note in its last commit (`UnsavedViews`). The note bears its epoch, and only the very next one believes it. It names the actors that are in doubt:

- those of which the host or a stand-in has shown a state that is in no batch. From then on the host shows nothing more unsaved.
- those whose doubt it had inherited, unless their sequencers owed nothing, or it has heard from them or served a call since. Such a call has had the full wait, so the view has either caught up or gone back already.

For all other actors the wait ends in time. With no note, the doubt is as it was. So it stays after a crash, through any planned moves, until the copy is used or a new host finds its sequencer at rest.

**Test** `UnsavedViewTest#afterAPlannedMoveAReadIsAnsweredThoughShardAndSequencerAreLate` and `#evenIfTheLastHostHadTakenOverFromACrashAndServed` fail without the fix. The two cases after them guard what must stay in doubt.
No test yet shows that the note must name an unsaved state. In each script tried, the state was saved first or no note was written.
The new write changes the path of seed 221. With the note passed in memory instead, the seed kept its path, and the update was answered after 1.2 s.

**Cost** At a planned move, each shard that has a stored copy makes a small write where it only checked its fence. The key is new in disk format 5.

**Found by** The simulator's seeds, run by a developer.

**Attacked on real processes** Forty copies were read through planned moves, with 0.6 s more on the link, syncs of 0.15 to 6 s, a cut, and a crash just before a move. No view went back in over 190,000 reads. With syncs of up to 0.15 s none was refused in a move, and with 0.6 s ten of 23,563 timed out.
