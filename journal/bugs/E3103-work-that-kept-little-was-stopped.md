# E3103. Blocking work that kept little was stopped for memory

**Fixed.**

**Found by** a test of recent fixes from outside. No release had it.

**Showed** Work that handled pages of 80 MiB in turn, on a heap of 512, was stopped.

**Cause** [E221](E221-a-tasks-work-ended-node-after-node.md)'s budget counted garbage that had been promoted.

**Fix** The whole heap is collected before work is called greedy.

**Cost** That stalls the node once for such a run. Work that has passed it is judged again only when the heap's reserve is spent.

**Test** `FullHeapTest#norDoThePagesThatBlockingWorkHasDoneWith`.
