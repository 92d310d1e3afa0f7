# X10. A player could use up a task's idempotency key, and skip its charge

**Showed** A task charged under the key `mallory/17`. The player first spent nothing under a call id of his choosing, and the charge was taken for a repeat.

**Cause** `SubjectCallIds.inward` hashed `subject/client` just as an idempotency key is hashed.

**Fix** It hashes bytes that begin with 0xFF, which no key's UTF-8 has.

**Test** `SubjectCallIdsTest#aPlayerCannotPickAnIdThatBecomesThatOfATasksKey` fails without the fix. In the first case, run again on a real node, he was charged.

**Cost** In a secured cluster, a player's retry across this upgrade is a new call, and his earlier receipts are not found. Let players' calls end before it.

**Attacked** By reading. The fix holds. A retry across the upgrade is applied again, as its cost says.

**Found by** The reviewers of `675720e5`.
