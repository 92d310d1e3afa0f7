# P-16. The check's hostile player spoke an old wire format

**Showed** In [run 8](../promise-runs.md#run-8-a0eee35b), `players` broke R85: the nodes refused the hostile player's greeting. So his attacks on the wire were never made.

**Found by** The tester who ran the check of the promises.

**Cause** The check was wrong. The wire format had been raised to 5, and he still offered 3 to 4.

**Fix** He offers 5. Nothing that the check judges has changed.

**Test** `./tern promises --self-test` now fails unless he speaks the format of `Formats.WIRE`.

**Cost** None.

**Checked** The old check was wrong: the nodes speak only format 5. By reading, only the greeting has changed, and the self-test passes.
`./tern promises players` was then run once, on `fe7a832a` and six shared cores, saturated for 16 of its 56 s. No promise was seen broken in 13,635 answers. R85 held, and R83 in 4,555 cases.
The attacks on the wire were made: the record has all eight, of four kinds, and the nodes answered each. They sent 1.4 to 6 MB to those with many `Track`s, and slowed the senders of large watches and of tracks of lost updates.
