# P-14. As a store stalls, a tentative read of a seldom used actor was refused

**Showed** In [run 6 of the check of the promises](../promise-runs.md#run-6-588ff4e5), a tentative read of `cold-15` was sent to `oregon-2` 0.3 s after Oregon's store had stalled, with all links well.
After 1.40 s it was refused: "the store or the actor's region did not answer in time". That breaks promise 5 (R5.b). The other 800 such calls were served.

**Cause** Two waits added up. A cold copy holds its calls for up to 0.9 s for its sequencer. An update's answer, and the views that show it, then wait up to a second for the journal.
An attempt has 1.4 s. We inferred this from the record's times. A simulated case then gave the same: the update in doubt, and the read refused.

**Fix** The wait for the journal ends 50 ms before the first of its calls would time out. [M80](M80-a-late-shard-and-a-late-sequencer.md) is the sibling.

**Test** `WaitsTest#forTheSequencerAndThenForTheJournal` failed before, and passes. `./tern promises store` showed the bug in one run only, so its passing proves little.

**Cost** Such an update is answered before it is journaled, as it would have been half a second later.

**Attacked** By reading only, which found nothing. An answer that is given early still needs the lease, and its key is still told to the neighbours.

**Found by** The tester who ran the check of the promises.
