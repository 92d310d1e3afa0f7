# M11. A region whose own store is away refuses every copy that is not in memory

**Shows** A region's disks stall, and its links are healthy. Copies in memory serve 40 of 40 calls, and actors that it has not used serve none (promise 5). Soon
after a failover, a copy in memory also refuses 99 of 100 updates over HTTP. P-7 is the same bug.

**Cause** `Tenancy` refuses whatever must be loaded, and a new owner looks up every named id until it has read its keys.

**Fix** Not tried yet. The shard's outbox says which copies have a journal, so any other could start without its header, and number its updates later. Smaller
steps are to evict nothing during a stall, and to skip the lookup for the first attempt of a drawn id.

**Test** `StoreAwayTest#anActorThatTheRegionHasNotUsedIsServed`, `#aCopyThatWasEvictedIsServed` and `#anUpdateWithoutAKeyIsServedBeforeANewOwnerHasReadTheKeys`
are expected to fail.
