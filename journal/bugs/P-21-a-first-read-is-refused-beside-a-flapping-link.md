# P-21. Beside a flapping link, the first read of an unused shared actor was refused

**Open.** It costs one retry. Nothing is lost, and no answer is wrong.

**Found by** The check of the promises: R5.a in `lossy`, in 1 of 1,520 calls, on `178e68d5` with saturated cores.

**Showed** The link between virginia and frankfurt went down and up every 2 s, with no detour. Frankfurt and oregon each had a node starting. Frankfurt was the first to read `Board/cold-124`, which had no update.
175 ms later virginia made a tentative read of it. That was refused after 1.34 s: "this region has yet to get the actor's state from its sequencer, whose store is late". A second read, 1.1 s after the first began, was served in 0.8 s.
Promise 5 has a region that is cut off go on serving tentative reads.

**Cause** Inferred from the record and [the design](../first-read.md), and not traced. The empty actor is shown once the sequencer's region has answered that it is unused, or has been silent for a second.
A read that begins as the link changes may see neither before its deadline. The reason that it gives blames a store, though none was stalled.

**Left** Trace it in the simulator. Showing the empty actor sooner would bring back the wrong first reads that the wait prevents.
