# W10. After an accepted loss, a watch went on showing the lost value

**Showed** A watch showed version 21, and `tern accept-loss` took its actor back. The resumed watch got no value and no error, while five updates brought the
actor to version 6.

**Cause** A watcher's mark counted as undone only if the count of restores had risen, and an accepted loss does not raise it.

**Fix** The actor is asked. When a listener has seen a later version than its host gives, its caller makes one linearizable query, and ends the watch if that does not find the
version either. A new owner of a shard now also tells a caller that it has less than the last one had, so a watch that was open throughout is judged in the same way.

**Test** `WatchAfterLossTest`. Its first two cases fail without the fix, and the third shows that a watch which is only ahead of a cut-off copy waits. The first case was rerun, and the watch ended.

**Cost** One query for each resumed watch that is ahead of its host, which is repeated while it fails. Watches of one query share it.

**Attacked** By reading only: a copy that lags after a failover, a watcher that is told again and again, and a query that keeps failing. Nothing was found.

**Found by** The reviewers of `675720e5`.
