# U16. The test kit misses randomness in hooks and letters

**Shows** An actor draws a `UUID` in `@OnCreate`, and puts another into a letter. The test kit does not complain.

**Cause** `Replays` runs only methods again, and not hooks. It compares the names of the context's methods that were called, and not their arguments.

**Fix** Not tried yet. Run the hooks again too, and compare the arguments.

**Test** `UnseenChanceTest#chanceInOnCreateOrInALetterIsNamed` is expected to fail.
