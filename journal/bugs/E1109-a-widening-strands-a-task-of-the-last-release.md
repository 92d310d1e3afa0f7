# E1109. A widening strands the tasks that the last release left unfinished

**Open.** No fix has been tried.

**Found by** A test of recent fixes from outside. The cause is from reading.

**Class** lost data. The rest of E902; the release has E902 itself.

**Promise** widening needs "Nothing"; a task that has begun ends.

**Takes** a task under way when 77c1a9ed is stopped, and a new jar (which must be compiled anew anyway) that widens a number of its arguments. With the same types, all 11 shapes of task that were tried finish by themselves.

**Expected** it finishes; or a row in CHANGELOG's "Before you upgrade": change no argument's type until the old release's tasks have ended.

**Cause** TaskStep.hasCallsOf: a step of disk format 6 has no digest, only the fingerprint of bytes.

**Test** `./tern bugs E1109` is expected to fail.
