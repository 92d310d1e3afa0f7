# D110. A build that made a record a class, or a list a deque, changed or stranded stored values

**Fixed.**

**Showed** A record gained `charges`, which was read as 0. The next build made it a class with `charges = 3`, and actors that had had no update since the first showed 3 at the same version. A `List` that held a null became a `Deque`, and its actor could not be read.

**Found by** a tester, on real processes.

**Cause** [D7](D7-a-class-that-became-a-record-lost-a-value.md) refused only the other direction. The schema did not tell a list from a deque, nor a set or map from a sorted one.

**Fix** The schema marks deques and sorted sets and maps, and says that it has all marks. A change between any of these kinds is refused in both directions, among parameters too. A schema is also known by the fingerprints that earlier releases gave it.
What an earlier release recorded lacks the marks, so [the first build after it is judged apart](../first-build.md).

**Test** `SchemaHistoryTest#aBuildThatWouldLoseOrStrandData*`. Its two cases of earlier releases let a record stand for an unmarked class. They now use the schemas of both earlier forms. A case that admitted a record's change to a class now keeps the kind.

**Cost** Harmless changes are refused too, such as a deque to a list. Every build has a new fingerprint.

**Attacked on real processes** A cluster of two regions that release `5699c756` had founded, and upgraded once, was upgraded to this one. Its backup was restored into a new cluster too. Its deques, sorted collections, records and classes were intact, and a check of 944 calls, with letters, reminders and tasks, found nothing.
`tern check` then refused a list that became a deque, and still knew the first build. The compiler refused a final `Set` that became a `TreeSet`. A record that becomes a class was not tried.

**Checked** By reading, by someone who did not change the tests. The admitted case still renames and widens, now for a record and for a class. The two cases of earlier releases are weaker in one point: they make the old schemas with `withOnly`, which is the code under test.
So they would pass if `TypeQualifiers.NONE` still marked classes, which they caught before. `#aSchemaWithoutMarks*` now asserts that a class with `NONE` equals the like record with `CLASSES`.

**Test** of the upgrade: `UpgradeCheckTest`. `#aListDoesNotBecomeADequeAfterOneUnmarkedSchema` was expected to fail until any deque or sorted collection in the place of an unmarked one needed the operator's word.
