# D203. An update that leaves what cannot be saved is confirmed if a later one of its batch removes that

**Closed,** as a [stated limit](../../docs/limits.md#shape-the-games-code).

**Showed** One update stored an instance of a subclass, and the next replaced it. Sent apart, the first was rejected. Sent together, both were confirmed.
The same goes for a cycle, half a character, a comparator, a map in order of access, a value that a record's constructor would not take again, and a state over the limit.

**Found by** reading, for [D202](D202-a-collection-differed-until-it-was-loaded.md).

**Cause** A state is saved once for a batch. Only if that fails is it saved after each update, to find the one to reject.

**Why it is left** Nothing is lost, and each answer is true: both updates were applied, in order, and what they left was saved whole. The answers can be made the same in only two ways.
- Confirm the update when it is alone. That would confirm what is not saved.
- Reject it in a batch. An update changes objects in place, and leaves no note of which. So to find half a character or the size takes a pass over every value, which is all that a save is.
  And a record's constructor or an `@OnLoad` method may object to any state at all, so for those only a load can tell. [D220](D220-a-library-record-cost-a-load-for-each-update.md) did just that by accident:
  an actor of 5,000 records confirmed 46 updates a second in place of 998, and refused others.

The walk between two updates could also look for subclasses, cycles and comparators. It would then visit every object of a class, and the other cases would stay. That was not built.

**Test** `BatchingPropertyTest#anUpdateThatLeavesWhatCannotBeSavedPassesIfItsBatchMendsThat`.
