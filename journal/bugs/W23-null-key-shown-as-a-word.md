# W23. A null key of a map was shown as the key `"null"`

**Showed.** A `Map<String, Integer>` with the keys null and `"null"` became a JSON object with one name twice.

**Cause.** `ToJson` made a name by `String.valueOf`. Java allows null where the type does not declare it.

**Fix.** Such a result has no JSON form. Keys that are declared `@Nullable` were already written as pairs.

**Test.** `JsonCallsTest.aKeyThatIsNullIsNotShownAsTheWord` failed without the fix.

**Cost.** A JSON caller is told `in_doubt` for such a result, and the node's log says why. So an actor that stores a Java
caller's null as a key cannot show that map in JSON.

**Attacked.** By reading only. Nothing was found.

**Found by** A reviewer who was trying to break the fix of [W7](W7-half-an-emoji-in-a-key.md).
