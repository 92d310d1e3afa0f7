# T4. Three planted bugs are caught by nothing, and `./tern mutate` cannot pass

**Shows** No test and no seed up to 5,000 caught `store-damage-comes-back`, `store-lone-leaver-votes` or `copy-takes-successors-verdicts`. Eighteen other
patches are caught, but name no test that does so.

**Cause** The cases of the first two in `StoreRegressionTest` pass with the bug in place. The third has no test.

**Fix** Not tried yet. Make those cases reach their moment again, or mark a patch harmless if a later defence covers it. Add the missing `Test:` lines.

**Test** `./tern mutate store-damage-comes-back store-lone-leaver-votes copy-takes-successors-verdicts`. It has not been run since the other bugs were mended.
