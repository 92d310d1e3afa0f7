# K18. An HTTP update that is lost and sent again changes its place

**Shows** A keyed update is answered as tentative, and is lost with its host. Another update is then made. The first is sent again under its key, and is
confirmed after the second (promise 3).

**Cause** Separate HTTP requests belong to no stream, and the lost update left no trace. So its repeat looks new. See [the earlier
decision](../resent-updates.md).

**Fix** Not tried yet. A repeat that brought its first receipt could be rejected as lost, which keeps the order. One that brings only its key cannot be told
from a first attempt.

**Test** `RepeatedKeyTest#anUpdateThatIsLostAndSentAgainDoesNotFollowOneThatWasSentAfterItsAnswer` is expected to fail.
