# X1001. Some of an actor's trouble is still unbounded

**Open.**

**Found by** Reading, while X902 was mended.

**Showed** Actors with undelivered letters, or under a trade's hold, stay in memory under no budget. A header whose bytes are damaged fails its whole shard. A `jwks_uri` that drips its body has no overall timeout.

**Left to try** Put them under the budget of ticks, refuse only that actor, and bound the fetch.

**Test** None.
