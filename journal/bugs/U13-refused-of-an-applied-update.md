# U13. A client said `Refused` of an update that was applied

**Showed.** `tern.verdict(receipt)` with no network failed with `Refused`, which means that the update may be made again.

**Cause.** `Call.fail` turned a refusal into a doubt only for a call with an idempotency key.

**Fix.** A verdict has no deadline, and ends as `InDoubt` if the client is closed. Two siblings: the Java client's `inquire`
and `follow` say in doubt where they said refused. And in both clients, a repeat of a key that this client left in doubt is
in doubt again if it is refused.

**Test.** "a verdict is awaited beyond the timeout…" and "a key that is in doubt stays so…" in `scripted.test.ts`, and
`ClientDoubtTest`, failed without the fix. The case that first showed it was run again, and passes.

**Cost.** The clients remember their last 4,096 and 65,536 keys in doubt. A client that is given another's key cannot know
that it was sent before, so its refusal speaks only of its own call.

**Attacked.** A repeat that overlapped its first call was still refused: [W25](W25-overlapping-repeat-refused.md). The
scripted case of a verdict is stricter than the first one, for it asks for `InDoubt`, and not just for no refusal.

**Found by** The reviewers of `675720e5`.
