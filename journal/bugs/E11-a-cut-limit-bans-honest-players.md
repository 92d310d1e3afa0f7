# E11. Two calls of one player got a method banned for all

Fixed in part.

**Showed** One player made two calls that spin. Sixteen others then made calls of 60 ms, where the limit is 400. Fifteen were rejected for good, and the method was banned for every player until an operator released it.

**Cause** After a stop, `RunLimits` cuts that method's limit for every caller. A stop under the cut limit counted as a verdict and as an offence.

**Fix** Such a stop is marked. Unless its player has been stopped in the last ten minutes, it is held against nobody: a call is refused, a task is in doubt, and a letter waits.
An offender's burst still costs 10 ms a run. No ban closes a whole type any more ([E13](E13-one-player-bans-a-method-for-all.md)).

**Left** A sequencer does not know its callers, so a slow update that it runs during a burst is still rejected. To give each the full limit would make a poisoned backlog take over two seconds an update.
Callers that speak for many, such as a service, are not excused either.

**Test** `QuarantineTest#aLimitThatWasCutConvictsOnlyThoseWhoHaveBeenStoppedBefore`. The first case, on a real node, now passes. `#norDoesItConvictAnAcceptedUpdate` is expected to fail.

**Cost** When many players meet a bug at once, each loop convicts one new player in two seconds, and the others' retries cost 10 ms each.

**Attacked** By reading the fix and its cases. Nothing was found beyond what is left above.
