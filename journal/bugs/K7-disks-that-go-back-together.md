# K7. A store whose disks all go back together serves old state as confirmed

**Shows** All three disks of a region are put back to one earlier moment, as from a snapshot of its machines. The region then confirms a read that lacks later
updates, of an actor that has since moved to another region. So it is too with a store of one node.

**Cause** Only the members of a group check each other's disks. When all go back, nothing in the group knows that it had come further.

**Fix** Not tried yet. Each region could leave with the others a mark of how far it has committed, every second and with each handover, and stop if it finds
itself behind one. A cluster of one region would have nobody to ask.

**Test** `./tern bugs K7`.
