# M200. A copy went on refusing updates for want of a store that was answering

Fixed.

**Showed** On `8cc97cd1`, one of 20,000 fresh seeds failed `Progress`: `./tern sim --seed 924018889 --kind calls`. Over a minute after the last fault, updates of one multi-instance actor were still refused with "the region's store is not answering".
Nothing of that actor had ever been confirmed, and no answer was wrong.

**What the trace shows** The region has one node, and a memory budget of 1 KiB. It claimed the name at 7.2 s, in the shard's first epoch, and its store then failed. In the second epoch the copy was served without the store,
and asked the other region for the sequencer until that had left. From then on the shard looks for the sequencer's record twice a second and finds none, while its fence checks succeed.

**Cause** A copy began to load only when a call had to wait for it. A first call that had waited nearly all its time for the shard, on a stalled store, was answered at once from the empty actor, and so was every later one.
So the load never began. A tentative update that such a copy accepted stayed in memory, with no verdict, until the shard moved. The lack of memory, which was the first guess, played no part.

**Fix** The load begins with the first call, whoever answers it.

**Test** `LateFirstCallTest` failed before, and passes.
