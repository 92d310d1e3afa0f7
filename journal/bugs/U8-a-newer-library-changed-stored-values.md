# U8. A newer library changed what a stored constant meant, and its new fields were not saved

**Showed** A library's jar alone was replaced. A stored `SWORD` was read as `STICK`, and a confirmed update of a new field was gone after the next load.

**Cause** Generated code holds the constants and fields as the compiler saw them, and the schema is made from the same lists.

**Fix** As a generated type loads, `Declarations` compares those lists with the classes that are there, and throws a `LinkageError` that says to compile again. The node then does not start.

**Test** `NewerLibraryTest`, of which two cases failed before the fix.

**Cost** Some reflection at start. A Java client with such a pair of jars fails in the same way.

**Attacked** The check loaded the class of every field, so a client that lacked the class of a `transient` service could no longer load the type. It now reads the class file in that case.
`NewerLibraryTest#aTypeLoadsWithoutTheClassesOfFieldsThatAreNotStored` failed before that.

**Attacked again** That mend was read, and nothing was found.

**Found by** The reviewers of `675720e5`.
