# X10. A player could use up a task's idempotency key, and skip its charge

**Fixed.**

**Showed** A task charged under the key `mallory/17`. The player first spent nothing under a call id of his choosing, and the charge was taken for a repeat.

**Cause** `SubjectCallIds.inward` hashed `subject/client` just as an idempotency key is hashed.

**Fix** It hashes bytes that begin with 0xFF, which no key's UTF-8 has.

**Test** `SubjectCallIdsTest#aPlayerCannotPickAnIdThatBecomesThatOfATasksKey` fails without the fix. In the first case, run again on a real node, he was charged.

**Across the upgrade** In a secured cluster that changed every key's id, so a retry across the upgrade from disk format 3 was applied again.
A node now knows when it left that format. A subject's key that may be older is in doubt and does not run (`RenamedKeys`, `RenamedSubjectKeyTest`).
So for 15 minutes after that one upgrade, a key that a program gives works only over HTTP with its date. Calls without one are served.

We rejected a look under the old id too, which would keep the unsafe hash in the product, and a start that waits out the 15 minutes, which stops all calls.

A subject's receipt of format 3 would be looked for under the new id, and its update be called lost. Nothing in a receipt shows its format, so for 30 minutes after that upgrade all subjects' receipts are in doubt. By then the old ones have expired, unless a partition has held their age still.

**Found by** The reviewers of `675720e5`.

**Test** of that: `RenamedSubjectKeyTest#soIsAReceiptUntilAllFromBeforeHaveExpired`.
