# M200. A copy went on refusing updates for want of a store that was answering

**Showed** On `8cc97cd1`, one of 20,000 fresh seeds failed `Progress`: `./tern sim --seed 924018889 --kind calls`. Over a minute after the last fault, updates of one multi-instance actor were still refused with "the region's store is not answering".
Nothing of that actor had ever been confirmed, and no answer was wrong.

**What the trace shows** The region has one node, and a memory budget of 1 KiB. It claimed the name at 7.2 s, in the shard's first epoch, and its store then failed. In the second epoch the copy was served without the store,
and asked the other region for the sequencer until that had left. From then on the shard looks for the sequencer's record twice a second and finds none, while its fence checks succeed.

**Cause** Not found. A lead: the copy may be waiting for room to load, and so never creates the sequencer whose name its region holds. It is not known whether `5bddda89` has this fault too.

**Test** None yet. The seed replays only on that code.
