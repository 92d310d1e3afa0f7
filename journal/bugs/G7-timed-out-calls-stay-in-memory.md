# G7. Forwarded calls that have timed out stay in memory while the store is away

**Shows** The store has been away for six minutes, and a client makes 1,000 calls of 256 KiB to another region's actor. A minute after they have ended, the host
still holds 256 MiB for them, outside any budget.

**Cause** `Forwarding` waits in `Shard.confirmClock` with a closure that holds the call, and a time-out does not remove it.

**Fix** Not tried yet. Refuse there at once if the store is in trouble.

**Test** `EndlessGrowthTest#callsThatHaveTimedOutAreNotHeldUntilTheStoreReturns` is expected to fail.
