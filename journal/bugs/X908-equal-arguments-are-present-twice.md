# X908. Equal arguments that were spelled in two ways were present twice

**Fixed.**

**Found by** A test of limits and tokens from outside.

**Showed** One device sent `{"name":"ana","title":null}` and another `{"name":"ana"}`. `joined` ran twice, and `left` ran while one still watched.

**Cause** A lease was named by a digest of the query's id and the bytes. The order of a set or a map, a constructor that tidies a value, a build that adds a field, and a second query with the same two updates all did the same.

**Fix** A lease is named by its two updates and an `ArgumentDigest`, which builds the values, writes them again and sorts sets and maps. The name has the build too, and the first newcomer under another build renames the leases, also those of disk format 6.
A renewal in the lease's own spelling is found by its bytes, so it runs none of the application's code. To mend only the JSON reader would have left the other cases.

**Test** `PresenceTest#equalArgumentsArePresentOnceHoweverTheyAreSpelledAndAcrossADeploy` and `#soAreThoseOfTwoQueriesWithTheSameUpdates`.
