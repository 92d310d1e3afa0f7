# M81. A lost update got no verdict, because its answer had come after a later one's

**Showed** Seed 572 of the kind `receipts` broke `ReceiptsResolve` (promise 5), once other fixes had changed its path. An update that was lost with its host ended in doubt 3 s after it was accepted.

**Cause** The client still had updates open from 23 minutes before. `IssueTimes` began a new stretch of time only at the highest number so far. Update 9 waited for the journal, and 10 was answered first, as the store proved slow.
So 9 was dated with the old ones, and the copy took its outcome for forgotten.

**Fix** An update that lies beyond the last of an old stretch joins the next.

**Test** `IssueTimesTest`, which has the seed's numbers. The seed failed before, and passes.

**Cost** None.

**Attacked** By reading, which found nothing. `IssueTimesTest` fails with the old rule.

**Found by** The simulator's seeds, run by a developer.
