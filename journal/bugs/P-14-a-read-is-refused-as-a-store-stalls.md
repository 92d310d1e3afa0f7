# P-14. As a store stalls, a tentative read of a seldom used actor is refused

Open, and not tried.

**Showed** In [run 6 of the check of the promises](../../audit/promises/RESULTS.md#run-6-588ff4e5), a tentative read of `cold-15` was sent to `oregon-2` 0.3 s after Oregon's store had stalled, with all links well.
After 1.40 s it was refused: "the store or the actor's region did not answer in time". That breaks promise 5 (R5.b). The other 800 such calls were served.

**Cause** Not traced. Virginia had confirmed three updates of the actor, so it is not what is left of [M11](M11-no-store-no-cold-copies.md). Oregon's first call of it, an update, came 0.44 s before the read, and took 1.47 s.
Two more updates were answered in 3 ms while the read waited. All three were answered on version 0. A lead: the copy was loaded as the stall began, and the read waited for the sequencer's state, or for the journal ([M15](M15-a-dead-host-loses-answered-updates.md)).

**Fix** None yet.

**Test** There is no marked case. `./tern promises store` showed it once.
