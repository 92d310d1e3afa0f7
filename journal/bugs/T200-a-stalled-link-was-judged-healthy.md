# T200. The seeds judged a link healthy that was ten seconds late

**Showed** On `5bddda89`, `./tern sim --seed 770108066 --kind calls` failed `VisibleInTime`: a confirmed view in Virginia was over 3 s behind, 11 s after the storm had ended.

**Trace** In that seed 2% of messages stall their connection by up to a second, and the stalls add up. As shards changed hosts, Virginia asked Frankfurt for their marks again every 300 ms, in hundreds of messages.
A question that left at 12.3 s was answered at 22.1 s. Frankfurt heard no timely echo, so it held its push back, as it does across a cut. The view said that it was 19 s stale.

**Cause** Promise 4 holds while links are healthy, and this one was not. The judge kept no record of stalls between regions. No answer was wrong.

**Fix** `VisibleInTime` excuses a view only if it says that it is stale, and a message between regions was held back for over 3 s in those very seconds. The faults of the seeds are unchanged.
Letting stalls overlap, and not add up, was the other choice. It would have made every seed milder.

**Test** `InvariantTest#onlyALongStallBetweenRegionsExcusesALagAndOnlyOneThatIsAdmitted`. With this change alone, the seed takes the same path, and passes.
