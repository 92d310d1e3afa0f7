# M20. A client that was away for 20 minutes never heard its verdict

**Mended,** except for an update with an idempotency key whose host also restarts.

**Showed** An update was confirmed while its Java client was cut off for 25 minutes. The client was then told *in doubt*, and nothing could settle that (promise 5).

**Cause** A copy closed a client's account after 20 minutes, even if it never took its verdicts.

**Fix** `UntakenVerdicts`. When an account closes, the verdicts above its floor become memories for a week, one for each span of numbers, with a KiB of their results. A `Track` that is too old for its account to answer reads them.
No design can keep them for ever, since a client that is away cannot be told from one that is dead.

An update with a key is in no account, and nobody acknowledges its verdict. To keep those for a week would be to keep every key for a week. So `UnheardVerdicts` holds each in memory until its caller's connection has shown that it lives.
If that ends instead, the verdict is kept for a week under a key of its own, which only a receipt reads. The idempotency key expires as before.

**Left** A client still ends in doubt if the copy has forgotten that it waits: the shard changed hands, or the copy fell dormant, between the client's leaving and about five minutes after the verdict.
To keep every verdict for which nobody is known to wait would keep the whole backlog of a partition for a week. That could be bounded by the room for keys, and has not been tried. A client also ends in doubt if its region has left meanwhile, or if it was away from a gateway that stayed connected.

**Test** `AbsentClientTest#aClientThatWasAwayForLongStillHearsItsVerdict`, the first case with a longer absence, and `#andVerdictsThatWereTooManyForTheHeader` fail without the fix. So did `#andThatOfAnUpdateWithAnIdempotencyKey`, and `#thatKeyExpiresAllTheSame` guards the other side.
`#andThatOfSuchAnUpdateWhoseHostRestartsBeforeTheVerdict` is expected to fail.

**Cost** A client's last verdict is seldom acknowledged, so most accounts leave one small record for a week. None is kept while a host's key filters take over a sixteenth of `host.memory_mib`.
So do the last keyed verdicts of each connection that ends. Those that are held take up to a quarter of the budget for tracks, and beyond that are not kept. A result of over a KiB is dropped.

**Attacked** The first case, with its 25 minutes, is run again beside the longer one, and passes. By reading, no way to a wrong verdict was found for updates without a key. A client ends in doubt if its account closes into a full batch, or twice within one span.
The part for keys was only read. Receipts name their key, so if an expired key is used again, the old receipt follows the new use. If that verdict goes unheard, it now does so for the week.

**Found by** The reviewers of `675720e5`.
