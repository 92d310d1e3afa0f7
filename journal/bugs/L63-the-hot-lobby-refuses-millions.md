# L63. The hot lobby refuses millions of updates that it used to take

Fixed, by [credit](../credit.md) and [results that are stored ahead](../results-ahead.md). [At 0.5 and half its length](../half-length-runs.md), `lobby.toml` no longer shows it. The rest of this page is from before that.

It had two parts: hosts shed calls, and the sequencer was too slow. The first part came with the fix of [U19](U19-a-query-changed-the-state.md), and we suspect that of [L4](L4-backlogs-grew-on-healthy-links.md) of the second.

**Showed** `lobby.toml` at 0.5 missed rules 7 to 10 in three runs of three, with 376 to 534 windows of 690, where `054621e7` had missed 10 to 14. Hosts shed 5 to 10 million calls, and 18 to 21 million updates were refused.

**Cause** A query of a tentative view that is not proved only to read has the view encoded before it, and decoded after it. The lobby's `read` was not proved, because it spins on the clock, asks a helper class for padding, and copies into an array.
So each region's busiest loop handled a megabyte twice, a thousand times a second. In a profile of two regions at that rate, that was about 40% of the loop's samples.

**Fix** `QueryProof` now knows `System.nanoTime`, `Thread.onSpinWait`, `System.arraycopy` into an array of the query's own, and static methods of the same package that take only primitives (`PureHelpers`).
Such a method could reach the state only through a static field, as any other actor's code already could. The workload and its actors are unchanged.

**Test** `BenchMultiTest`, and `QueryProofTest` for what must stay unproved. The first was not run without the fix.
In one run at 0.5, on 32 quiet cores, hosts shed 190,000 calls. No rule of safety broke, but **rules 7 to 10 still missed**, rule 7 in 316 windows. The machine's control missed in 131 of the 344 that missed any.

**The second part** That run still refused 21 million updates for outrunning the sequencer, after the slow storage and from the partition's end on. A third of the partition's updates were resolved late.
`WriteWindow` lets a sequencer have 1 MiB of verdicts on their way to the store. That is some 27,000 of the lobby's for each commit, so about 540,000 a second if one takes 50 ms, however much the store could take.
We did not measure that run's commits, so this cause is a suspicion. `LongBacklogTest#aSequencerKeepsUpThoughEachCommitTakesAFifthOfASecond` shows the limit.
With a window of 16 MiB it passes, but `#theHomeRegionsPlayersAreServedWhileABacklogDrains` then fails 205 players' calls, so that was undone.

**Second fix** Busy regions [store their own results](../results-ahead.md), the window grows while commits get no slower, and [credit follows the room](../credit.md).
That test now passes, with `StoredResultsTest` and `CreditTest`. In one run of three regions with 120,000 updates a second, a cut of 35 s and then commits of 200 ms, 724,424 updates were refused before, and none after.

**Cost** A query that is still not proved costs as much as before, so a large actor that is often read [must keep to what is proved](../../docs/actors.md#three-kinds-of-method).
If an actor shares part of its state with a static field, and a query's helper changes it there, later answers can show that change. An owner does not save it.

**Attacked** By reading: arrays that hold parts of the state, variables that are assigned again or bound by a loop or a pattern, method references, and names that hide the helper. A query could change a view only through a static field, as the cost says.
The plainest such case was a helper that hands out one cached array, which the state holds too and the query copies into. The proof now reads the helper (`FreshArrays`), as `QueryProofTest#aHelpersArrayMayBeFilledOnlyIfItIsNew` shows.
A helper that itself changes a static object which the state holds is a case of [D202](D202-a-collection-differed-until-it-was-loaded.md).

**Found by** A developer, in runs of the lobby workload.
