# G60. Old disks of the founding region ran a second directory, which gave away other regions' names

**Fixed,** also for a region that [was left alone](../remedies.md#a-region-that-was-left-alone).

A second region joins only once the first [lists it](../remedies.md), so old disks wait for it. What this page calls left takes the configuration going back too, which is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids).

**Showed** In the store's simulator, a region came back, cut off, on disks from before two others had joined. Its three replicas were a whole directory, and elected a leader.
After the healing another region, whose own disks were sound, was granted a name that the third one owned. That forks an actor. In about one timing in fifteen the old directory also destroyed the true one.

**Cause** Regions witness each other's stores, and nobody witnessed the directory. A caller followed whichever node claimed to lead. The old leader planned with the topology of the nearest replica, which could be a true one,
and so took the true members for its own. And its plan, which left them out, had them retire their replicas.

**Fix** A claim is told how many regions the directory knows. A host that knows of more takes neither that answer, nor the answer to a proposal. The directory's leader plans from its own replica, and tells no plan to a region that its topology lacks.

**Test** `OldDirectoryTest` showed the name granted twice before the fix. Of 200 timings, the simulator ends 54 early, as the two leaders reach one term. In the other 146 no name was given twice, and the true directory served once the region was stopped.
With either part of the planner's fix left out, it did not in some.
The line in `HostLoop` that tells the adapter the count has no case, and none of this was tried on real processes.

**Cost** The answer to a claim has one more byte, so the wire format changes.

**Attacked** Two ways to a name granted twice were left, and since [O42](O42-a-disk-of-a-later-term-takes-the-group-back.md) the true directory mostly stopped beside the old one. All three are mended as G61.
The case again asserts that the true directory serves, and now lets no timing fail. Whether it still needs the count of regions or the planner's fix was not tried.

**Found by** A reviewer who had not written the code, in [a second look](../second-look.md).
