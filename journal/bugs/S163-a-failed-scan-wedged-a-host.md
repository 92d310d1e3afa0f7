# S163. With PostgreSQL, one failed scan as a shard opened stopped its host for good

**Showed** A node was killed as the database failed over to a sound standby. Soon every call was refused, and `/readyz` still said ready. No data was lost.

**Found by** a tester who was trying to break a fix, on real processes.

**Cause** A failed scan is repeated after a fence check. Since [S161](S161-a-read-did-not-ask-the-witnesses.md)'s fix each check waits for the shard's witnesses, whose answers a shard does not hear until that very scan is done. All later commits queued behind it.

**Fix** A check does not wait for a shard that has yet to consult its witnesses. Such a shard has shown nothing, and consults them before it serves.

**Test** `DatabaseGoesBackTest#aScanThatFailsAsAShardOpensHoldsUpNobody` fails without the fix. The script that found it passed afterwards.

**Cost** None.

**Attacked, by reading** No hole was found. A shard has no calls and writes nothing before it consults, so only the retry of its scan passes unwitnessed. That check does start its lease, but the shard is trusted only once most witnesses have answered a later question.
