# C905. A numbered key that is used for another method is answered `confirmed`, and nothing runs

**Open.** No fix has been tried.

**Found by** A test of the clients from outside. The cause is from reading.

**Class** wrong answer. It takes a caller's mistake, which Tern catches for ordinary keys.

**Promise** docs/http.md, `confirmed` means "Saved"; docs/watching.md, such a key can be repeated "as any other". No document promises the check itself.

**Takes** reusing a `tern#...` key for another update of the actor, as by keeping the reference from `withIdempotencyKey(failure.idempotencyKey)`. Both kinds of actor.

**Expected** `invalid`, "this idempotency key was used for another method". **Got** `buyGems(5)` is `confirmed` with result 30, which is `earn(30)`'s, and there are 0 gems.

**Cause** numbered outcomes keep no method (core/state/ClientOutcomes.java, core/copy/VerdictStore.java), while named ones go through `StoredOutcome.answerTo`.

**Test** `./tern bugs C905` is expected to fail.
