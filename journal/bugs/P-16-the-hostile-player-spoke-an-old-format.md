# P-16. The check's hostile player spoke an old wire format

**Showed** In [run 8](../../audit/promises/RESULTS.md#run-8-a0eee35b), `players` broke R85: the nodes refused the hostile player's greeting. So his attacks on the wire were never made.

**Found by** The tester who ran the check of the promises.

**Cause** The check was wrong. The wire format had been raised to 5, and he still offered 3 to 4.

**Fix** He offers 5. Nothing that the check judges has changed.

**Test** `./tern promises --self-test` now fails unless he speaks the format of `Formats.WIRE`.

**Cost** None.
