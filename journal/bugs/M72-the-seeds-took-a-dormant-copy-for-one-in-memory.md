# M72. The seeds took a dormant copy for one that is surely in memory

**This is a fault of the checker, and its fix excuses more than before.**

**Showed** Seed 987287073244 of `calls` broke `CutOffRegionServes`. A region was cut off and its store was away, and an update of a copy that it had served 1.1 s before timed out.

**Cause** The host was short of memory, so the idle copy had fallen dormant, with its journal only in the store. No design can show that journal, and [the promises](../../docs/promises.md#what-is-not-promised) say that such a copy is refused.
The checker means to judge only copies that are surely in memory. It knew that they may be evicted, and not that they may fall dormant.

**Fix** In a run in which a copy fell dormant, one counts as in memory only while it is called at least once a second, since none falls dormant sooner. All else is judged as before.
Tern was not changed. The store had gone 0.4 s before the copy left memory, with no commit under way to show it.

**Test** The seed failed before and passed after, on the same code of Tern. Later changes have moved its path.

**Cost** In such runs, a refusal of a copy that was idle for a second while its store is in trouble is no longer a failure.
