# D370. A sound update was rejected if an object that is held twice had an unmodifiable list

**Showed** An actor whose saves are read back held one object at two places. An update gave that object a `List.of(...)`, and the state could not be saved.

**Found by** `BatchingPropertyTest`, once it had an actor with an adapter.

**Cause** An unmodifiable collection is not linked. After the load its holder is one object, so the list is one too, and is linked. The check compared the bytes, links and all.

**Fix** The loaded state may link more than the saved one, but no less (`Links.isKeptBy`).

**Test** `BatchingPropertyTest#soItIsWithSealedGenericAndAdaptedTypes` failed before.
