# T9001. Verdicts abroad stop while a region's standby and spare both lack disk

**Open.** It comes of guests' giving way, which no release has. Before that, the guests filled the disk and the holder's own replicas failed.

**Showed** In [the second run at full size](../where-time-goes.md#the-second-run), frankfurt's standby in virginia had stopped taking data. At about 205 s its spare in oregon stopped too. Frankfurt's log then stayed unshipped for the 96 s that were left.
From then on no region got verdicts of the lobby that frankfurt orders, and 11.1 million tentative updates had none in time. Nobody inquired with their receipts.

**Cause** By the counters and logs, and not by a test: nothing leaves a region until its cause is shipped. A successor in singapore was named at 120 s, and no log says that it had filled by the end. Why the wait outlasted its stated 30 s is untraced.

One of virginia's disks filled all the same, at 240 s. So the reserve is also too small, or comes too late. The guests had three groups, and used nine of the twelve nodes.

**Fix** None yet. Reproduce it with two holders that lack room. Then bound the wait, spread guests over all nodes, and choose holders by their room.

**Test** None.
