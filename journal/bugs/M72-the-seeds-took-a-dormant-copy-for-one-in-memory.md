# M72. The seeds took a dormant copy for one that is surely in memory

**This is a fault of the checker.**

**Showed** Seed 987287073244 of `calls` broke `CutOffRegionServes`. A region was cut off and its store was away, and an update of a copy that it had served 1.1 s before timed out.

**Cause** The host was short of memory, so the idle copy had fallen dormant, with its journal only in the store. No design can show that journal, and [the promises](../../docs/promises.md#what-is-not-promised) say that such a copy is refused.
The checker means to judge only copies that are surely in memory. It knew that they may be evicted, and not that they may fall dormant.
The store had gone 0.4 s before the copy left memory, with no commit under way to show it. Had the host asked first, the store could as well have gone just after its answer.

**Fix** The record now asks the region's hosts whether the copy is dormant, or has yet to be read since it was, as a call begins and as it is first answered. Only such a call is excused, and only while that region's store is in trouble.

**Test** `InvariantTest#aDormantCopyExcusesOnlyItsOwnCalls*`. The seed failed before and passed after, on the same code of Tern. Later changes have moved its path.

**Cost** None.

**Attacked** The first fix excused every copy that had been idle for a second, in any run in which some copy fell dormant. That was less strict than it had to be, and was replaced by the above.
Reading also showed that a copy fell dormant even if its store was known to be away. That was Tern's fault, and is [M73](M73-a-copy-falls-dormant-without-its-store.md).

**Checked** Someone who wrote neither change compared the checker with that of `5699c756`. It differs by one condition: while its region's store is in trouble, a call whose own copy is only in that store is not judged.
`docs/promises.md` excepted a copy whose journal is only in the store at `5699c756` too, so the old checker asked for more than was promised. No limit, timing, workload or seed was changed. With the condition taken out, 300 fresh seeds of `calls` all passed, so it is seldom needed.
It takes the host's word that a copy is dormant, and does not ask whether it should have been.

**Found by** The simulator's seeds, run by a developer.
