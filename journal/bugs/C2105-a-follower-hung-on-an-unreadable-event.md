# C2105. A follower hung in silence on an event with no JSON form

**Fixed.**

**Found by** A test of recent fixes from outside.

**Showed** One event had a null key in a map. No later one was given, and nothing said why.

**Cause** An unreleased change had the followers repeat every call that ended in doubt.

**Fix** That change was undone.

**Test** None but the script that found it.
