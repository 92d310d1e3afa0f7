# N8. A first attempt that followed its retry to a new owner was shown twice

**Fixed.** It was a cost of the fix of [M11](M11-no-store-no-cold-copies.md).

**Found by** A review of the stated limits.

**Showed** An HTTP update with no key was held up, and its retry was accepted. The shard then moved, and the first attempt reached the new owner before that had read its keys. The view had the update twice.

**Cause** A first attempt under an id that a node has drawn was looked up only among the keys that had been read so far.

**Fix** That shortcut is only for a call that was made after the shard opened here, of which no earlier owner can have had a retry. The call's date tells that.
The nodes' dates would have to differ by more than a retry and a change of owner take, in the same moment, to mislead it.

**Cost** One read for each such call that was under way during a failover. If the store is away by then, it is refused.

**Test** `MissingKeysTest#aFirstAttemptThatFollowsItsRetryToANewOwnerIsARepeat`.
