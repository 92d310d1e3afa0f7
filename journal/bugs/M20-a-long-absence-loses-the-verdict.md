# M20. A client that was away for 20 minutes never heard its verdict

**Partly fixed.**

**Showed** An update was confirmed while its Java client was cut off for 25 minutes. The client was then told *in doubt*, and nothing could settle that (promise 5).

**Cause** A copy closed a client's account after 20 minutes, even if it never took its verdicts.

**Fix** `UntakenVerdicts`. When an account closes, the verdicts above its floor become memories for a week, one for each span of numbers, with a KiB of their results. A `Track` that is too old for its account to answer reads them.
No design can keep them for ever, since a client that is away cannot be told from one that is dead.

An update with a key is in no account, and nobody acknowledges its verdict. To keep those for a week would be to keep every key for a week. So `UnheardVerdicts` holds each in memory until its caller's connection has shown that it lives.
If that ends instead, the verdict is kept for a week under a key of its own, which only a receipt reads. The idempotency key expires as before.

A keyed verdict for which nobody is known to wait, as after a change of host, is kept for that week at once, in the batch that records it, within the room for keys.

A receipt that is asked after, as by a game that slept, reads the same records of a closed account. So does the heir of its region.

**Left** The verdict of an update with an ordinary key is not kept for the week if the host dies in the five minutes after it has sent it into a dead connection, if the region has left meanwhile, or if the client was away from a gateway that stayed connected.
The client then ends in doubt, which is true. To mend that, every key's verdict would have to be kept for a week, which is 500 times the room.

**Test** `AbsentClientTest#aClientThatWasAwayForLongStillHearsItsVerdict`, the first case with a longer absence, and `#andVerdictsThatWereTooManyForTheHeader` fail without the fix. So did `#andThatOfAnUpdateWithAnIdempotencyKey`, and `#thatKeyExpiresAllTheSame` guards the other side.
`#andThatOfSuchAnUpdateWhoseHostRestartsBeforeTheVerdict` was marked as failing, and passes. `NumberedKeyRepeatTest#aGameThatSleptForAnHourLearnsItsVerdictByItsReceipt` covers receipts and heirs. `AbsentClientTest#andAKeysVerdictThatAGatewayHeardInItsPlace` is expected to fail.

**Cost** A client's last verdict is seldom acknowledged, so most accounts leave one small record for a week. None is kept while a host's key filters take over a sixteenth of `host.memory_mib`.
So do the last keyed verdicts of each connection that ends. Those that are held take up to a quarter of the budget for tracks, and beyond that are not kept. A result of over a KiB is dropped.

**Attacked** The first case, with its 25 minutes, is run again beside the longer one, and passes. By reading, no way to a wrong verdict was found for updates without a key. A client ends in doubt if its account closes into a full batch, or twice within one span.
The part for keys was only read. Receipts name their key, so if an expired key is used again, the old receipt follows the new use. If that verdict goes unheard, it now does so for the week.

**Found by** The reviewers of `675720e5`.
