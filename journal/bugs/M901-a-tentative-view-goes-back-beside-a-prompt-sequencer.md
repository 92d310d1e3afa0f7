# M901. A failover takes confirmed updates out of the default view, though the sequencer is prompt

**Fixed.**

**Found by** A test of shared actors from outside.

**Showed** Oregon's disks took 1.5 s to sync, so it showed pushed states unsaved, and its own updates queued up. One of its nodes was killed.
The default views of five actors then had 48 of Virginia's confirmed entries, where they had shown 51. The sequencer was prompt, and the `confirmed` views held.

**Cause** The successor built its first view in the background, on the stored prefix, while the calls waited for the sequencer. When the push ended that wait, they were served from that view.
A call waits for a rebase only if the queue is short, and only for the news that had come before the call.

**Fix** Where an earlier host may have shown more, the first call that is let through drops a view that lacks any news (`HeldCalls`, `TentativeView.forgetIfBehind`). Nobody has seen that view, so nothing is lost with it.
A stored view that has outlived news is kept, since no later one was shown. To drop the view at every push until the first call was rejected: a hot actor would never get one.

It costs one more rebase after such a failover. With a long backlog, tentative calls are refused until that is done.

**Test** `ViewFloorTest#aLongQueueIsNotShownOnTheStoredPrefix`.
