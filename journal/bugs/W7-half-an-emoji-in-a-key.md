# W7. Half an emoji in a key named another actor or another call

**Showed.** Letters to `name.substring(0, 4)`, for `Ana🏮` and for `Ana😀`, both paid the player called `Ana?`. Two such
idempotency keys were one key.

**Cause.** `ActorId.of` and `CallId.named` encode with `getBytes`, which writes `?` for half of a surrogate pair. Only the
gateways checked for that.

**Fix.** `Request`, which every call of a client or a task is, throws for such a key or idempotency key. `TurnContext`
rejects an update that gives one to a letter, a reminder or a timer. Two siblings: a token's subject, which is hashed into
call ids, must be whole too, and `HostDispatcher` serves no key whose bytes are not UTF-8, which a hand-made client could send.

**Test.** `KeyTextTest` and `TokenVerifierTest.aSubjectWithHalfAnEmoji…` failed without the fix. The script that showed it passes.

**Cost.** Such names are refused: a Java reference throws `IllegalArgumentException` at the call. A host scans each call's
key once more; that was not measured. A reminder that was set under such a name before is now named with its `?`.

**Attacked.** By reading each place where a key becomes bytes. No way round was found. Keys of maps in JSON gave
[W23](W23-null-key-shown-as-a-word.md).

**Found by** The reviewers of `675720e5`.
