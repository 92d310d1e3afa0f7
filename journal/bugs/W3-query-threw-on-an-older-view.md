# W3. A query that threw was answered from a view older than its caller had seen

**Showed.** A cut-off region at version 1 said "no such order" to a caller that gave `minVersion=2`. A resumed watch ended
for good on that view, and another ended on a tentative deletion that was later rejected.

**Cause.** A rejection did not say which view had thrown, so nothing could judge it.

**Fix.** A copy's rejection of a query has a `Basis`: its view's version, staleness and tentativeness. `MonotonicQuery` and
`SeenVersions` treat it as they do a result, and HTTP shows it. When a watch's tentative view throws, its `StandingQuery` asks the
confirmed view, and ends only if that throws too; waiting for the tentative updates alone would never end on a busy actor.
The ending has its view's mark, and `ClientWatches` keeps each listener that is ahead of it, asking again every second. That is
judged at the caller, because listeners with different marks share one watch.

**Test.** Three tests of `RejectingQueryTest` failed without the fix; the fourth guards the busy actor. The script that
showed it passes.

**Cost.** The wire format is 4, and does not talk to 3. No disk holds a basis. Such a query waits, or is refused, as one that
returns does. A watch is silent while only its tentative view throws, and each change then costs two evaluations.

**Attacked.** A `latest` query that threw told no version: [W21](W21-older-view-after-a-latest-query-threw.md). Watches were
attacked by reading only.

**Found by** The reviewers of `675720e5`.
