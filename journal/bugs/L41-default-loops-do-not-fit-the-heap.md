# L41. A node refused the number of loops that Tern had chosen for it

**Showed** Found by reading the fix of [X4](X4-large-updates-end-nodes.md). With 64 cores and 1.5 GiB, `tern up` gives each of three nodes 4 loops and a heap of 192 MiB, and a node now asks 208 MiB for those.
So did a node with no `host.loops`, on eight cores or more.

**Cause** The default number of loops followed the cores alone.

**Fix** Both defaults are lowered to what the heap has room for.

**Test** `MachineResourcesTest`, which fails without the fix. The node's own default uses the same rule, and has no test.

**Cost** None. A number that somebody has set is still refused if it does not fit.

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break the fix of [X4](X4-large-updates-end-nodes.md).
