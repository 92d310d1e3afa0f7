# C10102. A pooled update was applied after a later one of its socket

**Fixed.**

**Found by** A test of the clients from outside, with two short pauses of one node.

**Showed** A player's update was left in doubt, and he came back on a new socket. There he sent `first`, which was refused, repeated the update in doubt, and sent `second`. His retry of `first` was then confirmed after `second`.

**Cause** A [pooled update](../pooled-updates.md) names the number of its socket's last one. If the copy holds that number, it raises no mark, since that update has dealt with all before it.
But a gateway gives a held number to a repeat from any socket. The copy then held the number, and had a mark of only one of the two sockets.
So the old socket had the same fault, where the update had never arrived and the new socket's repeat was journaled.

**Fix** A stream names a number only if no other stream ever sends it. The stream that resumes a number never names it. Another stream may resume it only if the first can still give it up, because no later update has named it.
Otherwise the repeat goes under its key.

The timer that releases held numbers is now set before any is released, so that one failure cannot end it for good.

**Cost** One mark for a socket that repeats another's update. One read of a page and an account, if the old socket had gone on to a later update.

**Test** `ResumedNumberOrderTest` has both sockets. In the seeds of receipts, `SocketPlayers` repeat their updates on two sockets each, and their order is checked. The planted bugs are `C10102-…`.
