# D162. Adding or removing `@Nullable` changed stored actors

**Showed** One build added a list to a stored record, and the next changed only its `@Nullable`. An actor that had not been saved since showed `null` and then `[]`, at one version.

**Found by** a tester, on real processes.

**Cause** A missing component is read as null if it may be, and as empty if not. The schema recorded neither.

**Fix** The history keeps what the component was read as when it was added, as for [D113](D113-a-new-initial-value-changed-stored-actors.md). At first the change was refused.

**Test** `ChangedByABuildTest#anAddedComponentThatIsEmptyDoesNotBecomeNull` fails without the fix.

**Cost** An added collection, array or `Optional` keeps its `@Nullable`, or its lack of one. A schema of an earlier release does not say which it had.

**Attacked on real processes** The first script passed. Seven components were added as `@Nullable`, and later builds took that away. It was refused for a map, a set, an `Optional` and two kinds of array, and admitted for a `String` and an `Integer`, which stayed null. A history from an earlier release was not tried.
