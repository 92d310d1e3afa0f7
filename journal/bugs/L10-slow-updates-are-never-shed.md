# L10. Updates of 250 ms are never shed, and nobody is served

**Shows** 42 callers make such updates on three nodes for 15 s. There is time for 180, but 6 are confirmed, 667 end in doubt, and none is refused. Only 10 of
1,450 cheap calls are served. All is well 5 s after they stop.

**Cause** `Intake.advanceClock` counts any stretch as at most 100 ms, so a call expires before it seems to have waited long. And a call needs several turns,
each of which runs another slow one.

**Fix** Not tried yet. Count a run in full, and start only light calls for a while after a long one. In a trial of the first half alone, shedding began, but
only 12 were confirmed.

**Test** `./tern bugs L10`.
