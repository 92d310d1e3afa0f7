# U14. Once a query had become an update, old Java clients were confirmed an old answer

**Showed.** An old client was told 1, a new one 2, and the old one 1 again, with nothing run.

**Cause.** A query is sent under `CallId.NONE`. The host remembered the update's outcome under that id, and took each later
call for a repeat.

**Fix.** An update or a task with that id is `Invalid`, in `HostDispatcher`, and in `Visit` before the id is hashed with a player's
subject.

**Test.** `QuietChangeOfMeaningTest.anOldClient…`, the case that first showed it, and
`AccessTest.aPlayersUpdateThatIsSentAsAQueryIsInvalid` failed without the fix.

**Cost.** An old client cannot call that method until it is rebuilt.

**Attacked.** By reading, also for an update that has become a query. Nothing was found.

**Found by** The reviewers of `675720e5`.
