# M82. After a failover onto a slow store, a view went back though its sequencer was well

**Fixed,** but for [a stated limit](../../docs/promises.md#views-do-not-go-back): a view goes back if no node that is left knew of it, and the sequencer is out of reach or late.

**Showed** A store was away, so a host showed a pushed state unsaved. The host died, and the store came back slow. Its successor showed the older, saved state to some 40 calls, and called it stale.
[The promises](../../docs/promises.md#views-do-not-go-back) allow that only if the sequencer is out of reach or 0.9 s late.

**Cause** There were two. The fix of [M80](M80-a-late-shard-and-a-late-sequencer.md) let one call that had waited for the shard end the wait of all, before the sequencer could answer. That showed with commits of 0.6 s.
And with commits of a second, the answer came in time but was still being saved when the wait ended. Only a cold copy then showed it unsaved. That is older than M80.

**Fix** A copy whose earlier host may have shown more waits its full time, and then shows what has been pushed, saved or not.

**Test** `UnsavedViewTest#aViewThatWasShownUnsavedDoesNotGoBack`. All four timings failed before, and two still did with only the first half of the fix.

**Cost** At such a copy, a call that has already waited long for its shard times out, as it did before M80.

**Attacked** By reading: the wait still ends after 0.9 s, or once the sequencer is out of reach, and its flag is cleared when the copy gives up. Nothing was found. Updates wait with the views, so they too can time out there.

**Found by** A reviewer who was trying to break the fix of [M80](M80-a-late-shard-and-a-late-sequencer.md).

## Without the sequencer

**Showed** The view still went back if the sequencer was out of reach, or 0.9 s late. The check of the promises excused that 85 times in run 14.

**Fix** Callers see an unsaved state only once a neighbour knows of it (`ViewFloor`). The host and its two neighbours keep the state until it is saved, and each new epoch collects such states with the journals' tails.
It goes on from the state, so it needs no sequencer. Beyond 24 MiB of such states on a loop, only the version is kept, and calls are refused until the sequencer has sent it again.

To refuse whenever an earlier host *may* have shown more was rejected. After a crash in a partition that is so of every actor, and promise 5 would be gone.

It costs two messages for each state that is shown unsaved, a round trip within the region for the calls of that moment, and up to 32 MiB on each loop. Beyond about 45,000 actors, the oldest are forgotten. The messages changed (wire 7).

**Left** All three nodes may die, or a region may have only one. If its sequencer is then out of reach too, no fix is possible. Take two histories: in one the region is sent news while its store is away, and shows it, as promise 4 demands; in the other there is no news.
After the power cut it holds the same bytes in both. Promise 5 has it serve its stored state in the second, so it does in the first. A sequencer that is in reach but late could be told the floor too, and that was not built.

**Test** `ViewFloorTest`. Its `#afterAPowerCutInAPartitionTheViewGoesBackAndSaysThatItIsStale` is the case of the proof.

**Two suspicions,** both true by reading. A stand-in shows a state before its neighbours have answered, if a call is short of time. They are sent it in the same turn, so only silent ones miss it.
To wait regardless was tried: tentative updates then timed out in two cases of `UnjournaledKeyTest`, against promise 5.
And beyond about 45,000 actors on a loop, the neighbours forget the oldest. The host could stop showing news instead. But then each long stall of a busy store would break promise 4, where now it takes a stall, a dead host and a cut together to take a view back. [N9](N9-a-confirmed-view-goes-back.md) has what is left of both.
