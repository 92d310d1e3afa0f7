# D110. A build that made a record a class, or a list a deque, changed or stranded stored values

**Showed** A record gained `charges`, which was read as 0. The next build made it a class with `charges = 3`, and actors that had had no update since the first showed 3 at the same version. A `List` that held a null became a `Deque`, and its actor could not be read.

**Found by** a tester, on real processes.

**Cause** [D7](D7-a-class-that-became-a-record-lost-a-value.md) refused only the other direction. The schema did not tell a list from a deque, nor a set or map from a sorted one.

**Fix** The schema marks deques and sorted sets and maps, and says that it has all marks. A change between any of these kinds is refused in both directions, among parameters too. A schema is also known by the fingerprints that earlier releases gave it.
What an earlier release recorded lacks the marks, so make no such change in the very upgrade to this release.

**Test** `SchemaHistoryTest#aBuildThatWouldLoseOrStrandData*`. Its two cases of earlier releases let a record stand for an unmarked class. They now use the schemas of both earlier forms. A case that admitted a record's change to a class now keeps the kind.

**Cost** Harmless changes are refused too, such as a deque to a list. Every build has a new fingerprint.
