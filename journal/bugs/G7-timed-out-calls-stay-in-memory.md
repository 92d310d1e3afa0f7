# G7. Forwarded calls that have timed out stay in memory while the store is away

**Showed** The store has been away for six minutes, and a client makes 1,000 calls of 256 KiB to another region's actor. A minute after they have ended, the host
still holds 256 MiB for them, outside any budget.

**Cause** `CallForwarder` waits in `Shard.confirmClock` with a closure that holds the call, and a time-out does not remove it.

**Fix** At all three places where `CallForwarder` waits for a commit, it refuses at once if the store is in trouble. [L6](L6-a-stopped-store-fills-the-heaps.md) has a sibling.

**Test** `EndlessGrowthTest.callsThatHaveTimedOutAreNotHeldUntilTheStoreReturns`, the first case, which failed before the fix and now passes.

**Cost** Those calls are also refused while too many writes await the store, where they might have got through.

**Attacked** By reading only. A call that may have run elsewhere is answered in doubt, and not refused. Nothing was found.

**Found by** The reviewers of `675720e5`.
