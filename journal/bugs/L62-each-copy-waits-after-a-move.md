# L62. After a shard had moved, the first call to each copy waited for another region

**Partly fixed.** A copy still asks if it shares its bit, one of 64, with an actor that may be owed a push, or while any region has yet to answer its shard.

It came with the fix of [M14](M14-old-view-called-current.md).

**Showed** `lobby.toml` at 0.05 missed rule 7 in three runs of three, in 3 or 4 windows of 358. In the worst, 96.7% of virginia's reads of guilds were on time.

**Cause** A new owner could not tell which copies had missed a push, or had shown one unsaved. So each asked its sequencer at its first call, however long after the move, and the call waited.

**Fix** A sequencer stays active until every copy has saved what it pushed. A shard that opens already asks each region for its marks, and the answer now names the actors that are active there (`OwedPushes`).
Once all regions have answered, the copies of all other actors are current, and ask nothing. Any other is treated as before, and so is every copy whose sequencer's era is older than the latest restore.

**Test** `StoreAwayTest#aSuccessorServesACopyThatMissedNothingWithoutAskingItsSequencer`, where the read took 173 ms before. M14's tests pass unchanged. At that scale, [rule 7 held in two runs of three](../earlier-results.md#speed). The third missed one window, by slow syncs.
The three fixes were run together, so the lobby does not show which of them mended rule 7.

An answer leaves out the sequencers with which the asking region is in step. Before, a copy asked because a third region was cut off: `StoreAwayTest#norDoesItAskBecauseAnotherRegionsCopyMissedSomething` failed, and passes.

**Cost** A note of marks has eight more bytes. The set has 64 bits, so in a shard with many active actors some copies still ask.

**Attacked** An answer that a cut had held up made stale copies look current, which is [L64](L64-a-held-answer-vouches-for-an-outage.md) and is mended. By reading, a sequencer that owes a push is active even if its
build lacks the type, a push that comes while the shard opens is kept for it, and a restore puts every older copy in doubt. An answer from a host that its own region has replaced, and has yet to learn so, was not tried.

**Found by** A developer, in runs of the lobby workload.

**Test of what is left** `StoreAwayTest#norBecauseARegionHasYetToAnswerItsShard` is marked as expected to fail. The read takes 168 ms, though the region that is cut off never had the actor.
