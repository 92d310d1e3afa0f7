# K49. `/readyz` passes a node whose store's disks all hang

**Shows** Every disk of an idle region has hung for 10 s. `/readyz` answers 200, and the next update is not confirmed.

**Cause** [The check of the store](../readiness.md) writes nothing, and so needs no disk.

**Fix** Not tried yet. Have the check make a small write, or have each replica report a sync that has not returned.

**Test** `./tern bugs K49`.
