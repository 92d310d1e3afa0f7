# W11. A patient client retried an update after its outcome was forgotten

**Showed.** A Java client with long retries was cut off for 25 minutes after its update was applied, and its own retry
applied it again. So did the TypeScript client with a `timeoutMs` of an hour.

**Cause.** Outcomes are kept for 15 minutes and a little more, and neither client limited its retries to that.

**Fix.** `CallerSettings` cuts any deadline to 14 minutes. The TypeScript client, whose user may well be offline for longer,
sends no update again 14 minutes after the first attempt that may have been applied, and says `InDoubt`. It measures by both
its clocks, so a device's sleep counts.

**Test.** `PatientClientTest`, the case that first showed it, and "an update is not sent again…" in `scripted.test.ts` failed
without the fix. The script of 23 minutes that showed it for TypeScript passes.

**Cost.** A Java call gives up after 14 minutes, even one that was never sent.

**Attacked.** A repeat that was made in time could still leave too late: [W20](W20-timely-repeat-sent-too-late.md), which cut
Java's limit to 3 minutes. `PatientClientTest` is stricter than it was, for it no longer accepts a refusal of its settings.

**Found by** The reviewers of `675720e5`.
