# P4101. Repeated backlogs choke a thin link

**Open.**

**Found by** A test from outside of the fix of [P-19](P-19-large-actors-are-seen-late.md). `77c1a9ed` has it too.

**Showed** After a cut, 29 MB of updates to 40 actors crossed a link of 8 Mbit/s as 106 to 118 MB. Its round trip grew to 25 to 34 s, and other queries over it were refused for 90 s. Nothing was lost, and the backlog drained. With six large actors that all regions wrote, that took 221 s.

**Cause** By reading, each copy repeats up to 512 KiB at least every 3.2 s, whatever the round trip. The copies share no budget.

**Fix** None has been tried. The wait before a repeat could follow the link's round trip.

**Test** `./tern bugs P4101` is expected to fail.
