# K16. An attempt that was held up for over 20 minutes is applied again

**Shows** A keyed update is confirmed. Another attempt of it arrives 40 minutes later, as from a proxy or a suspended machine, and is applied too.

**Cause** Its outcome has been forgotten by then, and nothing in an attempt shows its age.

**Fix** Not tried yet. An attempt could carry a recent reading of its receiver's clock, and be refused once that is older than outcomes are kept. A plain HTTP
caller would have to fetch that reading first.

**Test** `RepeatedKeyTest#anAttemptThatWasHeldUpForLongIsNotAppliedAgain` is expected to fail.
