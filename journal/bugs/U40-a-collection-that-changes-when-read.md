# U40. A proved query changed a collection that changes when it is read

**Showed** An update of a large actor stored a `LinkedHashMap` in order of access. A query's `get` moved a key, and the next query saw another order at the same version. Nothing of that was saved.
A list of the application's own did the same in its `contains`, and so did a subclass of a stored class. **Found by** those who attacked [U19](U19-a-query-changed-the-state.md); the subclass by a developer, while mending the list.

**Cause** U19's proof trusted a method by its name. The compiler checks what a field starts as, but not what an update puts there.

**Fix** At first, queries only ceased to share an object that an update had run on. That left tentative views. Then the proof ceased to trust lookups and comparisons in maps of an unknown kind, which left every other class and reader.

Now one rule takes the place of those cases. A proved query may touch only a field whose every object is of a known class, at any depth (`KnownFields`): a value, a record, a final class,
or a collection that a final field makes in plain sight. Any other query gets an object of its own.

**Test** `UnprovedPurityTest#aLookIntoAMapInOrderOfAccessChangesNoOtherAnswer` failed before the first fix, and `#norThatOfATentativeView` before the second.
`#norDoesALookIntoAListOfTheApplicationsOwn` and `#norIntoASubclassOfAStoredClass` fail without the third. `QueryProofTest` has the kinds of field.
Two of its cases expected a look into a collection that is not final to be proved, and now expect the opposite. Its stored classes became final.

**Cost** One more decoding of a large state, for the second query after an update. A query is not proved if it touches a field that holds a collection which is nested, in a record or not final, or a class that is not final.
It then costs a load, and in a tentative view a save too. Actors must be compiled again to get the new proof.

**Attacked** The second fix left a map that is compared as a key, which was mended then. The third has yet to be attacked.

**Attacked on real processes** After the third fix, a list of the application's own and a nested map in order of access changed no answer. An update that stored a subclass was rejected as unsavable. Tentative views were not tried.
But a stored final class that is a `Predicate` or a `Consumer` passed the proof in `filter(quota)` and `forEach(sum)`, since `QueryProof` did not count `test` and `accept` among what the JDK calls.
With 100 KB of state, four equal queries at one version answered 2, 1, 0 and 0. Nothing of it was saved. With 5 and 10 KB it did not show, for a reason that was not found.

**Checked** By reading. The two reversed cases of `QueryProofTest` were wrong: an update can put a class of its own in either field. Each has a counterpart on a final field that must still be proved.
Making the stored classes final keeps the other cases from being unproved for that reason alone.

The predicate is mended: [U122](U122-a-stored-predicate-passed-the-proof.md).
