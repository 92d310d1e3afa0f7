# KN24. A tentative update is rejected as lost after a power cut, or a restart of its store

**Partly fixed.** What is left takes a store that is late, and then a second fault.

**Found by** A reading of the project's own records, and R5.d of the check of the promises in runs 11, 13 and 14.

**Showed** Updates that had been answered as tentative were rejected as lost:

1. after a power cut, or the kill of all a region's nodes, with a store that was well;
2. after the death of their host, if its neighbour was paused for 0.3 s;
3. after a restart of their store group, though their host lived;
4. after the death of their host, if a stand-in had taken them, or they followed a task's update under a key of its own.

**Cause** An answer waited only for one neighbour's memory. A successor asked for 0.3 s, and only the very next epoch was given anything. A host kept nothing for its own next epoch, a neighbour forgot after a minute, and a stand-in told none.

**Fix** [The design's page](../neighbour-memory.md) has the rules, and what they cost.

1. An answer waits for the journal, unless that is 100 ms late.
2. Both neighbours are then sent the update, and a successor goes on asking while they are silent: for 1.8 s if one is, and for 10 s if both are.
3. The host holds its own updates too, and reminds its neighbours of them. Any epoch takes them up, until one has written.
4. A stand-in's updates are held like any others. So is a task's, along with the hold on its key.

**Left** While the store is late, an update is lost if its host and both neighbours die, or the only node of its region. No design avoids that and keeps promise 5, which has the update answered without a disk.
It is also lost if its host dies, one neighbour was never reached, and the other is silent for over 1.8 s. That is a choice: a longer wait closes the copies whenever two nodes fall silent together (`#evenIfTheOnlyNeighbourThatGotThemIsPausedForLong`, expected to fail).
[The promises](../../docs/promises.md#what-is-not-promised) list the bounds of time and memory beyond which a neighbour is of no help.

**Test** In `JournalMirrorTest`: `#whileTheStoreIsPromptEveryAnsweredUpdateOutlivesAPowerCut`, `#theyOutliveTheirHostThoughANeighbourIsPaused`, `#aLivingHostJournalsThemAfterItsStoreRestarts` and `#soDoThoseOfAStandIn`.
`#oneThatWasRejectedAsLostIsNotBroughtBack` guards the other side, and `#evenThoseOutliveAPowerCut` is expected to fail.
