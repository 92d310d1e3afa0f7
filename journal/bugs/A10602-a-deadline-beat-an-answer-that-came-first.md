# A10602. A deadline beat an answer that came first

**Fixed.**

**Found by** a test of tasks from outside, on real processes. Reading then found that after an outage a sleep of 60 s could beat one of 30 s.

**Showed** A task raced another, which slept 35 s, against a deadline of 43 s. Nothing failed, yet 18 of 20 orders were refunded as late.

**Cause** The run ended once its callee slept. The next came up to 30 s later, and told the sleeps that were due, in the order asked, before it sent its calls again.

**Fix** A task asks again when its callee wakes. What is due is told earliest first, and after one more try of each open call. See [the rule](../ends-of-runs.md).

**Cost** A deadline may be 2 s late.

**Test** `TaskRacesTest`.
