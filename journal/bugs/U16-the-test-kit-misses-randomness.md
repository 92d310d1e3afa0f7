# U16. The test kit missed randomness in hooks and letters

**Showed** An actor drew a `UUID` in `@OnCreate`, and put another into a letter. The test kit did not complain.

**Cause** `Replays` ran only methods again, and not hooks. It compared the names of the context's methods that were called, and not their arguments.

**Fix** `@OnCreate` and `@OnDelete` are noted and run again as updates are. Letters, names and delays are compared by content.

**Test** `UnseenChanceTest`, whose case was marked as expected to fail. It is now two, so that neither cause hides the other.

**Cost** None outside the test kit.

**Attacked** Both cases fail without the fix. By reading, nothing was found.

**Found by** The reviewers of `675720e5`.
