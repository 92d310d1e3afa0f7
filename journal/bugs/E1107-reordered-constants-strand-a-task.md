# E1107. Reordered constants still strand a task that makes a call for each

**Open.** No fix has been tried.

**Found by** A test of recent fixes from outside. The cause is from reading.

**Class** lost data. The rest of E902.

**Promise** actors.md: reordering constants needs "Nothing"; a task that has begun ends.

**Takes** a task that loops over an EnumMap's keys (or `values()`) and makes one update each, under way during a deploy that reorders the constants.

**Expected** it finishes; or the table warns of it, and `tern check` says so.

**Cause** CallsDigester.add hashes the calls in their order, and their ids follow that too. Probably only the manual can mend this.

**Test** `./tern bugs E1107` is expected to fail.
