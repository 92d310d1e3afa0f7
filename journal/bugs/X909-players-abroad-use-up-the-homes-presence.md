# X909. Players of other regions use up the 256 watches of the actor's own region

**Open.** No fix has been tried.

**Found by** A test of limits and tokens from outside. The cause is from reading.

**Class** a stated limit is not met, under plain use. Calls are refused, and nothing is lost.

**Promise** watching.md: "different watched queries of one actor, in one region: 256"; "at most 256 players present from one region".

**Takes** a single-instance actor with presence; 130 players in each of two other regions.

**Expected** its own region has room for 256. **Got** the second player there is refused. All 260 from abroad are present.

**Cause** runtime/core/.../watch/StandingQueries.java also counts the questions that `receive` takes from other regions.

**Test** `./tern bugs X909` is expected to fail.
