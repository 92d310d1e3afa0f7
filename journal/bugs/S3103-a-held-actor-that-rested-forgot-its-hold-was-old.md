# S3103. A held actor that had rested refused late, and blamed the store

**Open.**

**Found by** A test of trades from outside, after the fix of X1001, which caused it.

**Showed** Trades with a region that was cut off held 600 large actors. Most calls were refused after 1.4 s with "the store or the actor's region did not answer", and not in 0.1 s with "locked by a trade".

**Cause** By reading: an actor that rests for lack of memory is woken from its header, which does not say when the hold began. So each waking made the hold new, and calls waited for its end.

**Tried** The shard kept the hold's ticket and start in memory until the header was next read. A case that wanted the refusal at a client within 200 ms failed with that too, at its first actor.
It is not known whether the change or the case was wrong: the client may retry such a refusal. Neither was kept.

**Test** None yet.
