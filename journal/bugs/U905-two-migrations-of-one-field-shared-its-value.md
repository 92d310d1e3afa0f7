# U905. Two migrations of one field shared its value

**Fixed.**

**Found by** A test of deploys from outside.

**Showed** `bag` was split into `potions` and `weapons`, and each method filtered its argument with `removeIf`. The weapons were gone, and `tern migrate` said "1 migrated, 0 left".

**Cause** Generated code decoded each old field once, and passed that one object to every method. A field that remained, and held the same object, saw the changes too.

**Fix** `StructMigration` gives each method its own deep copy of the old fields that it names, unless no other method or field holds any of them. [O908](O908-a-migration-parted-an-object-that-was-held-twice.md) says how the result finds its way back to the stored objects, and what both cost.

A copy of only the outer collection would have left the same loss one level down, in `inventory.items.removeIf`. To refuse every method that changes its argument would have refused ordinary code.

**Test** `ValuesKeptTest`, and `ValuesKeptPropertyTest` with `SPLIT_IN_PLACE`. Both failed without the fix.
