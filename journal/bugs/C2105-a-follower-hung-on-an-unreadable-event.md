# C2105. A follower hung in silence on an event with no JSON form

**Fixed.**

**Found by** A test of recent fixes from outside.

**Showed** One event had a null key in a map. No later one was given, and nothing said why.

**Cause** An unreleased change had the followers repeat every call that ended in doubt.

**Fix** That change was undone, which was not enough (C3004): a client turns a query in doubt into a refusal, and followers repeat those. A node now answers such a query *invalid*, and the follower ends with that.

**Cost** None.

**Test** `AnswerJsonTest`.
