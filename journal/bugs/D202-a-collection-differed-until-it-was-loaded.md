# D202. A collection behaved in one way until it was loaded, and in another afterwards

**Fixed.** What is left is code that is not deterministic, which is a [stated limit](../../docs/limits.md#shape-the-games-code).

**Showed** An update stored a `List.of`, and the next added to it. That was rejected if the two shared a batch, and otherwise confirmed. So it was with a `HashMap`'s order,
with a view that stopped following its collection, and with a key that was changed while it was in a set.

**Found by** reading, for [D201](D201-an-object-held-twice-came-back-as-two.md).

**Cause** A collection comes back as the plain class of its declared type, and whether an actor is loaded between two calls is a matter of timing.

**Fix** Before a call is given an object that an update has had, `CollectionCheck` looks for a collection that a load would replace. If there is one, the actor is saved and loaded. See [the design](../objects-held-twice.md).

**Test** `BatchingPropertyTest#noAnswerDependsOnBatchingOrLoading` and `#norDoesOneThatAClusterGives`. Both fail with the planted bug `state-collection-not-reloaded`.
One case of `UnprovedPurityTest` needed a list of its own class to outlast the update that stored it. A record's constructor now makes that list again.

**Cost** A walk between two updates of a batch, over the collections that an update could have replaced.

**Left** A `Set.copyOf` or `Map.copyOf` that a record's constructor makes has an order that differs between machines, as it has wherever an update iterates over one of its own making.
What an update keeps in a `transient` field, and whether a stored object is also held by a static one, still depend on the last load. So does `==` between strings or between records that are only values.
