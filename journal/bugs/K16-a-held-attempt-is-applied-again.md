# K16. An attempt that was held up for over 20 minutes is applied again

**A stated limit** of [the fault model](../../docs/promises.md#the-fault-model). A call that bears a date is safe: all those of the three clients, and HTTP with `Idempotency-Key-Date`.
An undated request that comes after its key's 15 minutes is a new call, and so may a repeat be that a cut-off region dated by clocks that were ahead.

**Showed** A keyed update is confirmed. Another attempt of it arrives 40 minutes later, as from a proxy or a suspended machine, and is applied too.

**Cause** Its outcome has been forgotten by then, and nothing in an attempt showed its age.

**Tried first** To guess at suspensions. A node whose clock leapt, or whose peers' clocks showed that it had slept, refused writes for two seconds while it drained its sockets.
That took three rounds of mending, did nothing about a proxy or a region's only host, and caused [K170](K170-a-clock-that-keeps-leaping-stops-tentative-updates.md). It has been deleted.

**Fix** Each write bears its date, and a shard saves how far it has forgotten. See [dated calls](../dated-calls.md).
A program's own repeat bears a later date, so shards also allow for [leaps of the time](../dated-calls.md#a-leap-between-a-call-and-its-repeat), also [in a cut-off region](../dated-calls.md#in-a-region-that-is-cut-off) whose nodes then all restart.

**Left** A request with no date has the same bytes as a first use of its key, which must be applied. A store of finite size must give up the record that tells them apart.
So it is with the TypeScript client of earlier releases, and with a repeat whose date was too late by an unheard leap, and has become a current one. A node still refuses such a request if it may have lain in its socket through a pause ([K222](K222-an-undated-request-outlived-a-pause.md)).

To refuse undated keys would refuse every program that follows the manual's first example, and a setting for that would leave the default as it is.

For the unheard leap, we tried having a shard that learns of it raise its forgotten date by the whole leap. The repeat was then not applied. We did not keep that: by the same rule,
two minutes of clocks that are a week ahead in a cut would leave every rightly dated HTTP call in doubt for a week, in every region. That cost was reasoned, and not measured.
Left to try: save the dates that such a leap gave out, and have the region's time skip them when it gets there.

**Test** `RepeatedKeyTest#anAttemptThatWasHeldUpForLongIsNotAppliedAgain` was marked as expected to fail. It made a new call under the old key, which
`RetentionTest` rightly wants applied. It now delivers the attempt itself again, and fails with the check taken out (`K16-held-attempt-runs`).
`HeldAttemptTest` takes the place of `SuspendedNodeTest`, whose marked case is now `#norThroughTheOnlyHostOfARegionThatIsCutOff`. It holds calls of each kind through restarts, moves, a leave and wrong clocks.
`#soIsALateHttpRequestThatBearsNoDate` and `#butItIsANewCallIfTheLeapIsToldOnlyOnceTheOutcomeHasGone` show the limit.
`RestoredOutcomesTest` holds one through a restore. One seed of seven delivers its clients' attempts again after their outcomes have gone.

**Found by** The reviewers of `675720e5`, among the limits that its documents admitted.
