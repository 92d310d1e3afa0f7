# K18. An HTTP update that is lost and sent again changes its place

**Shows** A keyed update is answered as tentative, and is lost with its host. Another update is then made. The first is sent again under its key, and is
confirmed after the second (promise 3).

**Cause** Separate HTTP requests belong to no stream, and the lost update left no trace. So its repeat looks new. See [the earlier
decision](../resent-updates.md).

**Fix** None is possible for a repeat that brings only its key. Take two histories. In one, the host answers the update while its store and the other regions are out of reach, as promise 5 demands, and its whole region then loses power. In the other, the update is never sent.
The successor and the sequencer hold the same bytes in both, and then get the same two requests. In the second history the keyed one is new, and must be applied after the other. So it is in the first.

A caller that was answered has the receipt, though, and need not send anything again. Asking for it rejects the update as lost, a repeat is then told the same, and the order holds. That now takes one inquiry, and [works after a partition](M9-outcomes-expire-in-a-partition.md).

**Test** `RepeatedKeyTest#anUpdateThatIsLostAndSentAgainDoesNotFollowOneThatWasSentAfterItsAnswer` is expected to fail. `#anUpdateThatIsLostKeepsOutOfALaterPlaceIfItsReceiptIsAskedFirst` shows the way that works.

**Attacked** By reading. The argument had left out that a host might tell its sequencer or a neighbour, and now excludes both. To refuse all unknown keys for 15 minutes after a crash would keep the order, but breaks promise 5.

**Seen** with real nodes, once, in [run 6 of the check of the promises](../../audit/promises/RESULTS.md#run-6-588ff4e5). It broke R3.c, R6.a and R9.
