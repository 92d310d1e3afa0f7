# U19. A query's change to the state was saved, or made regions differ at one version

**Showed** A query sorted a list in place, and the next update saved the sorted list. Two regions gave different confirmed answers at one version.

**Cause** Queries and updates ran on one object, and the compiler sees only the plainest changes.

**Fix** An owner takes a checkpoint before a query, and no update runs on an object that a query has had. So no change of a query's is ever saved.
Each query of a state up to 4 KiB gets an object of its own. The test kit compares the state around every query, and fails the test.

At first, queries of a larger state or of a tentative view still shared an object. Now that is allowed only after a query which `QueryProof` has shown to change nothing.
It fails whatever it does not know, and nothing that an owner saves rests on it.

**Test** `UnprovedPurityTest`, whose case of a large state failed until the second fix, and which now covers tentative views. `QueryProofTest` and `SimulatedTernTest`.

**Cost** One decoding for each query of a small state, for each unproved query of any state, and for each turn from queries to updates. An unproved query of a tentative view also costs an encoding.
For a megabyte that is milliseconds of a loop. That broke the hot lobby, whose `read` was not proved ([L63](L63-the-hot-lobby-refuses-millions.md)). A `transient` cache does not outlive a query that uses it.

**Limits** The proof goes by names. It takes `List`, `Math` and the like for the JDK's only if the game has no such class in scope (`QueryProofTest#aClassOfTheGameThatBearsANameOfTheJdkIsNotTrusted`).

**Attacked** A `get` in a map in order of access did change an answer, and is now mended: [U40](U40-a-collection-that-changes-when-read.md). By reading, no other code that changes state passes the proof, short of a class that takes a JDK name, and no query's change can be saved.
Also by reading, the decoding of an unproved query counts as its time, so a burst of them is paced as slow calls are. The changed cases are as strict.

**Found by** The reviewers of `675720e5`.
