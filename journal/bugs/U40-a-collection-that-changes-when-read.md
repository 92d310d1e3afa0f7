# U40. A proved query changed a collection that changes when it is read

Partly fixed. It still can change one of the application's own.
`UnprovedPurityTest#norDoesALookIntoAListOfTheApplicationsOwn` is marked as expected to fail.

**Showed** An update of a large actor stored a `LinkedHashMap` in order of access. A query's `get` moved a key, and the next query saw another order at the same version. Nothing of that was saved.

**Cause** [U19](U19-a-query-changed-the-state.md)'s proof trusted `get`. The compiler checks what a field starts as, but not what an update puts there.

**Fix** At first, queries only ceased to share an object that an update had run on. That left tentative views, and a map that `@OnLoad` or a record's constructor makes.
Now the proof trusts a lookup only in a map that cannot be in order of access: a sorted one, or one that a final field makes in plain sight (`StoredMaps`).
If an actor stores any other, a query that may look into it, or compare it, is unproved, and gets an object of its own.

**Test** `UnprovedPurityTest#aLookIntoAMapInOrderOfAccessChangesNoOtherAnswer` failed before the first fix, and `#norThatOfATentativeView` before the second. `QueryProofTest` has the kinds of map.

**Cost** One more decoding of a large state, for the second query after an update. A query that looks into a map which is nested, in a record, or in a field that is not final costs a load, and in a tentative view a save too.
So does one that calls `equals` or `contains` in such an actor. Actors must be compiled again to get the new proof.

**Limits** The proof still takes a collection's other readers at their word. A class of the application's own whose `size()` changes what it holds would get past it; the JDK has none.

**Attacked** Without the fix, five of the new cases of `QueryProofTest` fail. One way was left: a map that is in a key, or is put into a set, is compared, and so can be reordered. Three more cases failed.
An actor with a map of an unknown kind now has no query proved that makes a hashed set or map, and none at all if it stores records or collections as keys.
Someone else then read that mend against each method that the proof allows, with qualified names, method references and maps that come as arguments. No other way to compare a map was found.
