# X1. One Track with a key of 70 KB stopped a host's commits until it was restarted

**Fixed.**

**Showed.** A player sent three nodes one `Track` each. No other player's login was confirmed again, and nothing was logged.

**Cause.** `HostDispatcher` checked the size of a key only for calls and inquiries. The copy was saved under the long key, the store refused the whole
commit as malformed, and the `Lane` sent it again for ever.

**Fix.** All four messages that a client may send are now a `CallMessage.Ask`. `Visit` judges and charges each in one sequence, and `HostDispatcher`
checks the size of each before it looks at its kind. Second, the replicated store says when no repeat of a request can succeed
(`Result.Failed.forGood`). The lane then fails the shards of that commit, which logs the store's reason, and goes on.

The PostgreSQL store says so of a bad value, a broken constraint or a limit (SQLSTATE classes 22, 23 and 54). Commits that shared the statement are tried one by one, so only the bad one fails.
It also gave every commit 1.5 s, which a large one on a slow link could never meet. A commit now gets a millisecond more for each KiB.

**Test.** `StuckShardsTest.aTrackWithAnOverlongKeyStopsNobodysCommits` and `aCommitThatCanNeverSucceedCostsOnlyTheEpochsThatAreInIt`.
Both fail without the fix. They use a simulated store; no test has the replicated store itself refuse a commit.
In `PostgresStoreIT`, `aCommitThatTheDatabaseWillNeverTakeFailsForGoodAndAlone` and `aLargeCommitIsGivenTimeToArrive` fail without their parts.
The first case, rerun on three nodes: 60 of 60 logins confirmed.

**Cost.** Such a commit costs every shard in it its epoch, about 250 ms, and leaves their open calls in doubt.

**Attacked.** By reading: no other message of a client reaches the store unchecked, and the replicated store says "never" only of a request that it cannot parse or hold. With later commits of the same shard already in flight, the lane goes on too (`StuckShardsTest.theCommitsThatWereAlreadyBehindItDoNotHoldUpTheLane`). The changed first test is stricter than it was. Nothing found.

**Found by** The reviewers of `675720e5`.
