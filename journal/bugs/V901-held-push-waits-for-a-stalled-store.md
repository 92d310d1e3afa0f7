# V901. An update confirmed just before its sequencer's store stalls does not reach an idle copy, which says that it is current

**Fixed.**

**Found by** A test of clients' recorded requests from outside.

**Showed** An actor was updated more than once a round trip, and the syncs of its sequencer's store then stalled. Eleven seconds later an idle copy abroad still lacked the last confirmed update, and gave no `staleMs`. All links were healthy.

**Cause** There were two. News for an idle copy was held back before a push was made of it, and a push is made only with a save, so the news needed another commit to leave.
And a copy judged its staleness by heartbeats alone, which a host answers with or without its store.

**Fix** The push is made as usual, and held once it is confirmed (`CopyProgress.hold`). Later ones are joined to it, and it leaves without the store.

A push that is lost still needs a commit to be repeated, and so does one that a dead host owed. So each heartbeat between regions now says for how long its sender may have held news back:
the age of its oldest commit, or of what waits for its standby, or *any time* while it has a shard to open. A copy counts `staleMs` from when that was last nothing (`Cluster.newsAgeMs`), by its own clock, so a heartbeat
that a slow link has held up counts as old. Once a late shard is open, the copy is in doubt until its sequencer has answered, as after a cut. After a stall of the store it [only waits for any repeat](M2103-a-slow-store-is-sent-a-write-for-each-quiet-copy.md).

Two other ways were rejected. To repeat pushes without the store, a sequencer must keep its last confirmed state beside the saved one, and that does nothing for a successor.
To tell the age of the oldest unacknowledged push would call a copy stale whenever its own store is slow, though it shows the news.

It costs a byte or so in each heartbeat (wire 7). The figure is a host's and not an actor's, so while a store is away all the copies that follow its region say that they are stale, and are woken for their queries.
Every `staleMs` is a second larger, for news that was under way.

**Test** `StalenessTest`.
