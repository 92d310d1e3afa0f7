# E3. One client stalls a region with calls that keep the run limit

**Showed** Three bursts of 55 calls of 300 ms failed 923 of 2,276 calls of other actors, and 1,033 took over 2 s. Nothing was stopped, and nobody was banned.

**Cause** The calls that share a commit ran back to back, bounded only by a guess from earlier calls.

**Fix** In part. A run of an actor's calls now refuses the rest after 100 ms. Still, nothing keeps one caller from filling a loop with such runs, one after the other.
To rest an actor after a long turn was not done, since a pause of the process would look the same.

**Test** `./tern bugs E3` is still expected to fail. With this change 76 of 1,098 other calls failed, and none took over 2 s. The bound has no test of its own, though [E1](E1-a-backlog-of-letters-stalls-the-region.md)'s runs the same code.

**Cost** A pause of over 100 ms in the middle of such a run has its remaining calls refused. Callers retry them.

**Attacked** By reading: a pass that is repeated still reaches its culprit, and a refused call leaves no outcome. Nothing was found.
