# P-19. Beside large actors, updates are seen and confirmed late

**Open.**

**Found by** [Run 17 of the check of the promises](../../tests/promises/RESULTS.md).

**Showed** In the scenario `large`, 825 of 15,917 views were over 3 s behind (R4), and 125 verdicts were late (R9), one by 26 s. Calls failed too (R6.b, R38). In `regions`, one update was still tentative after 51 s, with no fault (R9). Nothing was lost, and no answer was wrong.

`77c1a9ed` passed both scenarios on as many cores, though with less running beside them. Each was run once.

**Cause** Not traced. The likeliest is that standbys are now on by default, and fall behind as in [T2002](T2002-calls-fail-in-the-peaks-faults.md). The cores were saturated for 11 s of each run.

**Fix** None has been tried.

**Test** None but `./tern promises large regions`.
