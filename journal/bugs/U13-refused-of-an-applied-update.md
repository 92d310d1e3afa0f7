# U13. A client said `Refused` of an update that was applied

**Fixed.**

**Showed.** `tern.verdict(receipt)` with no network failed with `Refused`, which means that the update may be made again.

**Cause.** `Call.fail` turned a refusal into a doubt only for a call with an idempotency key.

**Fix.** A verdict has no deadline, and ends as `InDoubt` if the client is closed. Two siblings: the Java client's `inquire`
and `follow` say in doubt where they said refused. And in all three clients, a call under a key that the application gave is
never refused, but in doubt. At first that held only for keys which the same client had left in doubt. But the repeat that matters comes after a crash, from a client that knows nothing.

**Test.** "a verdict is awaited beyond the timeout…" and "a key that is in doubt stays so…" in `scripted.test.ts`, and
`ClientDoubtTest`, failed without the fix. The case that first showed it was run again, and passes.

**Cost.** A key's first call is in doubt too where it was refused, since no client can tell it from a repeat. A program that needs a clean refusal gives no key.
Over HTTP, `refused` speaks of one attempt, as it always did. So does a 401 or 403 for a key that this client has not left in doubt.

**Attacked.** A repeat that overlapped its first call was still refused: [W25](W25-overlapping-repeat-refused.md). The
scripted case of a verdict is stricter than the first one, for it asks for `InDoubt`, and not just for no refusal.

**Found by** The reviewers of `675720e5`.
