# X11. One made-up receipt kept a region from finishing its leave

**Showed.** After one inquiry about `Guild/~999~owls`, an heir's own leave stood at 1,023 of 1,024 shards.

**Cause.** Inquiries skipped `UnknownRegions`. The copy journaled a withdrawal of the key for a sequencer that does not exist.

**Fix.** An inquiry is held and refused as a call is, and a track of such a key is dropped. An inquiry is also refused, as a call is, when its copy cannot be loaded for now.
A withdrawal that an earlier build has journaled stays.

**Test.** `UnknownRegionTest.aMadeUpReceiptDoesNotKeepAnHeirFromLeaving`, which fails without the fix.
The first case, rerun: the inquiry is refused, and the heir leaves in 3 s.

**Cost.** An inquiry about a copy that is not in memory is refused while its host is waking too many actors.

**Attacked.** By reading: a named inquiry reaches a copy by no other way, and a client repeats an inquiry that is refused. Nothing found.

**Found by** The reviewers of `675720e5`.
