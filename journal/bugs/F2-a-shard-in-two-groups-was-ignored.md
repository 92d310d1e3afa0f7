# F2. A group that went back to before a move ignored the proof of it

**Fixed.** It takes two bad disks in the group that gave a shard away.

**Found by** A review of the design, by reading.

**Showed** A store grows, and its first group then restarts on disks from before the moves. It holds the moved shards again, and tries to move them. The other group says that it has taken them.
The leader logged that the move was given up, and tried again for ever. Unless a witness stopped the region, a backup would read the old rows, and a host whose request failed in the new group would try the old one.

**Cause** `ShardMove` took "taken" only for the end of a move that it had sealed. It resumed in every other case.
It also went by what it had seen before it asked. So a leader that was deposed and elected again in between could have resumed a shard which another had sealed and handed over, with no bad disk. That was found by reading, and not shown.

**Fix** A shard that the other group has taken is never resumed. The leader looks at its own log again. If the shard is sealed by then, it is released. If the same attempt is still leaving, the group has lost its seal.
The node then stops the region, as it does for a second directory (`StoreForkGuard`), and [the runbook](../../docs/operating/runbooks.md#a-regions-store-has-gone-back) applies. Each new leader finds that again.

**Left** It is found at the group's first try to move such a shard, within seconds of its start. Until then only the witnesses guard it.

**Cost** One more log entry when a move is settled after a failure.

**Test** `SourceGoesBackTest`, on the real store. The growth seeds check that no node says so with one bad disk. The step from the store to the hosts is shared with the directory's, and has no test of its own for this. The planted bug is `F2-taken-shard-is-resumed`.
