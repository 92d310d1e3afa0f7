# E11. Two calls of one player got a method banned for all

Fixed, but for the schedule and callers with no token.

**Showed** One player made two calls that spin. Sixteen others then made calls of 60 ms, where the limit is 400. Fifteen were rejected for good, and the method was banned for every player until an operator released it.

**Cause** After a stop, `RunLimits` cuts that method's limit for every caller. A stop under the cut limit counted as a verdict and as an offence.

**Fix** Such a stop is marked. Unless its player has been stopped in the last ten minutes, it is held against nobody: a call is refused, a task is in doubt, and a letter waits.
An offender's burst still costs 10 ms a run. No ban closes a whole type any more ([E13](E13-one-player-bans-a-method-for-all.md)).

At a sequencer such a stop is no verdict on anybody. The batch is run again on the loop's one thread for retrials, where no limit is cut. Other actors' stints do not wait for that thread.

**Left** A service is now excused as a player is, until it has had a stop of its own. The schedule, and calls with no token, are not excused at a single-instance actor, so their slow run in a burst is still rejected.
To excuse them too would leave a loop one verdict in two seconds: a bug in the reminders of a thousand actors would then be stopped again and again for half an hour. That was weighed, and not tried.

**Test** `QuarantineTest#aLimitThatWasCutConvictsOnlyThoseWhoHaveBeenStoppedBefore` and `#norDoesItConvictAnAcceptedUpdate` failed before. `UnwatchedRunTest#aRetrialHasItsFullTimeWhateverWasStoppedBefore` covers the thread.
The seeds now deal such stops to sequencers. The first case, on a real node, passes. `QuarantineTest#norTheCallOfAService` covers a service.

**Cost** When many players meet a bug at once, each loop convicts one new player in two seconds, and the others' retries cost 10 ms each.
Each poisoned update that a copy has accepted takes the full limit, so a loop drains about two a second, where it drained twenty. The updates behind them wait.

**Attacked** By reading. Nothing was found.

**Found by** The reviewers of `675720e5`.
