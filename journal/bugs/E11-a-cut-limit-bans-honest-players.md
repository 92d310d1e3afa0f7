# E11. Two calls of one player get a method banned for all

**Shows** One player makes two calls that spin. Sixteen others then make calls of 60 ms, where the limit is 400. Fifteen are rejected for good, and the method
is banned for every player until an operator releases it.

**Cause** After a stop, `RunLimits` cuts that method's limit for every caller. A stop under the cut limit counts as a verdict and as an offence.

**Fix** Not tried yet. Refuse a run that was stopped under a cut limit, and hold it against nobody. Only the full limit should convict.

**Test** `./tern bugs E11`.
