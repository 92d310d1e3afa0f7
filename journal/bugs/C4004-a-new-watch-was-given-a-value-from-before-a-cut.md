# C4004. A new watch was given a value from before a cut

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** In a partition, a player began to watch an actor abroad that another had watched since before. He was given a value of 40 s ago as confirmed and fresh.

**Cause** Watchers share the latest value, at the host and at each client or gateway. Neither knew its age.

**Fix** The host gives a new watch only a value of the last 5 s. A client or gateway whose value is older asks the host to send its own again. To check it by a query [did harm](C4101-a-watchs-check-was-an-ordinary-call.md).

**Cost** A new listener of a quiet watch waits for a round trip to the host in its region. Those that come together share it.

**Test** `WatchTest#aNewWatcherIsNotGivenAValueFromBeforeACut` fails in both ways without the fix. `#aNewWatcherOfAQuietActorIsGivenItsValuePromptly` guards the other side.
