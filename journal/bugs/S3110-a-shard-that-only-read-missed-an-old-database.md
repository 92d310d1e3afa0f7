# S3110. A shard that only read never found out that its database had gone back

**Showed** In one `rollbacks` seed of about a thousand, a database went back under running hosts just as an actor was being handed over. Its region went on, and every call of that actor timed out for good. No answer was wrong.

**Cause** The handover's scan failed, since the shard was not at its mark. It was tried again after each fence check, and those pass, because the epoch was still the same. Only a write comes too early, and the shard had nothing to write.

**Fix** Beside a database, a shard that has written in its epoch makes a small write before it tries a failed read again. If that comes too early, the region stops and says why.

**Test** `DatabaseGoesBackTest.aShardThatOnlyReadsFindsOutToo`, which fails without the fix.
