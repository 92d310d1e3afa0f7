# T4. Planted bugs were caught by nothing, and `./tern mutate` could not pass

Partly fixed.

**Showed** No test and no seed up to 5,000 caught `store-damage-comes-back`, `store-lone-leaver-votes` or `copy-takes-successors-verdicts`. Eighteen other
patches were caught, but named no test that does so.

**Cause** The case for the first cuts the power long after the damage is forgotten, when a later sync has made up for the missing one. The case for the second no longer reached its moment. The third has no test.

**Fix** `MendedDamageTest` cuts the power at once, and catches the first in 9 of its 10 timings. The second is caught again by its old case in `StoreRegressionTest`, which was not changed. Fourteen more patches
now name a test, and one a command. `./tern mutate` tries a patch's test before the seeds.

`copy-takes-successors-verdicts` and `copy-serves-when-deposed` have new cases in `ReplacedHostTest`, `copy-lost-skips-gate` and `copy-repeat-skips-gate` in `RepeatedKeyTest`,
and `archived-between-bequests` in `RepeatedBequestTest`. Each was seen to fail with its patch.

**Left** Later fixes can hide a patch from its test, as they did some of these. `B1-sent-out-of-turn` and `staged-leftovers-join` were caught only by seeds.

**Test** Each of those 16 patches was applied, and its test was seen to fail. The command of `C5-long-refused-pipeline` was not run, and nor was the whole of `./tern mutate`.
