# M20. A client that was away for 20 minutes never heard its verdict

**Mended,** except for updates with an idempotency key.

**Showed** An update was confirmed while its Java client was cut off for 25 minutes. The client was then told *in doubt*, and nothing could settle that (promise 5).

**Cause** A copy closed a client's account after 20 minutes, even if it never took its verdicts.

**Fix** `UntakenVerdicts`. When an account closes, the verdicts above its floor become memories for a week, one for each span of numbers, with a KiB of their results. A `Track` that is too old for its account to answer reads them.
No design can keep them for ever, since a client that is away cannot be told from one that is dead.

An update with a key is in no account, and nobody acknowledges its verdict. To keep those for a week would be to keep every key for a week. Such a client still ends in doubt, and so does one whose region left meanwhile.

**Test** `AbsentClientTest#aClientThatWasAwayForLongStillHearsItsVerdict`, the first case with a longer absence, and `#andVerdictsThatWereTooManyForTheHeader` fail without the fix. `#andThatOfAnUpdateWithAnIdempotencyKey` is expected to fail.

**Cost** A client's last verdict is seldom acknowledged, so most accounts leave one small record for a week. None is kept while a host's key filters take over a sixteenth of `host.memory_mib`.

**Attacked** The first case, with its 25 minutes, is run again beside the longer one, and passes. By reading, no way to a wrong verdict was found. A client ends in doubt if its account closes into a full batch, or twice within one span.
