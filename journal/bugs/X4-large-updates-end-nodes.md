# X4. Large updates stalled a region and ended its nodes

**Partly fixed.**

**Showed** A player sent three nodes updates of 1 MB, which were journaled and replicated before they were rejected. Others were refused, and nodes ended on `OutOfMemoryError`.
Once players were limited, a `service` still ended a node in three of three runs, after 1.4 to 4.3 GB.

**Cause** [X3](X3-past-the-rate-limit.md) let a player's bytes in. Behind it, Raft's window of `AppendEntries` counted messages, though one entry may have megabytes.
And a host's budgets were each bounded, but took no account of each other or of the heap.

**Fix** X3 holds a player to 240 KiB a second. `AppendWindow` narrows the window to two messages while 12 MiB of large ones are unanswered.
A host's budgets for work in flight are parts of one, and what they take beyond a quarter of `host.memory_mib` they take from the idle actors.
A node does not start unless its heap has room for `host.memory_mib`, 32 MiB for each loop, and 64 MiB more.

**Test** `LargeEntriesTest` and `ConfigFileTest.aHeapThatIsTooSmallForTheBudgetsIsRefused`. The first fails without the fix.
The service's flood, rerun with heaps of 512 MiB: he sent 14 GB, 2.1 GB were accepted, and no node ended. On a busy machine only 38 of 800 bystanders' calls were confirmed meanwhile, and all afterwards.

**Cost** While one follower is slow with large entries, the others have the narrow window too. Idle actors are evicted sooner under load. A small heap with many loops gets a lower default for `host.memory_mib`.

**Then** 200 connections that sent updates of 900 KB to as many multi-instance actors still ended nodes of 256 MiB. Two heap dumps showed no one holder, and a smaller pool for HTTP alone did not help.
Now a host counts all that it holds against [one budget](../memory-budget.md) that fits the heap, and large bodies and a leader's entries have shares of the heap.
In one run of that flood with each build, two nodes of three ended before, and none after. The cores were starved, so next to none of its updates was accepted by either.

**Left** Bystanders got no call confirmed while that flood lasted, with either build. The flood has no test with real nodes.

**Attacked** The check at the start refused Tern's own defaults on many cores with little memory: [L41](L41-default-loops-do-not-fit-the-heap.md). Its test fails with the check taken out, and a real node refused 4 loops in 192 MiB.
By reading, a narrow window still lets an entry of any size out, and every way in which a call to a follower ends gives its bytes back.

**Found by** The reviewers of `675720e5`.
