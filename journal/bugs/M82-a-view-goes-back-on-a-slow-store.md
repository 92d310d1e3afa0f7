# M82. After a failover onto a slow store, a view went back though its sequencer was well

**Showed** A store was away, so a host showed a pushed state unsaved. The host died, and the store came back slow. Its successor showed the older, saved state to some 40 calls, and called it stale.
[The promises](../../docs/promises.md#views-do-not-go-back) allow that only if the sequencer is out of reach or 0.9 s late.

**Cause** There were two. The fix of [M80](M80-a-late-shard-and-a-late-sequencer.md) let one call that had waited for the shard end the wait of all, before the sequencer could answer. That showed with commits of 0.6 s.
And with commits of a second, the answer came in time but was still being saved when the wait ended. Only a cold copy then showed it unsaved. That is older than M80.

**Fix** A copy whose earlier host may have shown more waits its full time, and then shows what has been pushed, saved or not.

**Test** `UnsavedViewTest#aViewThatWasShownUnsavedDoesNotGoBack`. All four timings failed before, and two still did with only the first half of the fix.

**Cost** At such a copy, a call that has already waited long for its shard times out, as it did before M80.

**Attacked** By reading: the wait still ends after 0.9 s, or once the sequencer is out of reach, and its flag is cleared when the copy gives up. Nothing was found. Updates wait with the views, so they too can time out there.

**Found by** A reviewer who was trying to break the fix of [M80](M80-a-late-shard-and-a-late-sequencer.md).
