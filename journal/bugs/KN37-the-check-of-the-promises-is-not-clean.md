# KN37. The check of the promises breaks a few lines in most runs

**Open.**

**Found by** That check.

**Showed** No whole run has been clean since run 12. [Run 15](../../tests/promises/RESULTS.md) had 22 of 30 scenarios, and broke R5.a and R37 with 8 refusals, and R5.d with one update that was rejected as lost. A whole run on `77c1a9ed` broke R5.d and R14.

**Left to try** Mend KN24, KN25, M12 and P-670, and run it whole.

**Test** `./tern promises`.
