# U691. A query that wrote through an interface's private method was proved only to read

**Fixed.** No release had it.

**Showed** By reading. A query calls a default method, which calls a private one of its interface, which changes the actor. The next query of a large state would see the change.

**Cause** `ValuesOnlyProof` follows the actor's members, and an interface's private methods are not among them.

**Fix** That proof does not hold for a query that uses a default method.

**Test** `QueryProofTest#aQueryThatTouchesOnlyValuesMayCallAnything`.
