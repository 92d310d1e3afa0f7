# S221. An idle host learns of a cold start only at its next call, and may then have to wait

Open. Nothing is lost, and no answer is wrong.

**Showed** In the simulator, a store had a cold start under hosts that ran on, and that nobody called for a minute. The region was then cut off. It refused its actors, though the others had been in reach all that minute.

**Found by** the author of [cold starts](../cold-start.md), and shown by a reviewer.

**Cause** A host hears of a cold start only from the store, and an idle one asks it nothing. One call to any of its shards in that group is enough for all of them, and so is a mark from another region.
`tern vouch` ends the wait, but only once some shard has begun to wait.

**Not tried** Each host could check one epoch in each group every few seconds. An idle cluster would then no longer leave its store at rest.

**Test** `WarmFailoverTest#andSoAreThoseOfAHostThatIsWhollyIdle` is expected to fail.

**Since then** `tern vouch` [has been removed](../remedies.md).
