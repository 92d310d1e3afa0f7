# D203. An update that leaves what cannot be saved is confirmed if a later one of its batch removes that

Open.

**Showed** One update stored an instance of a subclass, and the next replaced it. Sent apart, the first was rejected. Sent together, both were confirmed.
The same goes for a cycle, half a character, a comparator, a map in order of access, a value that a record's constructor would not take again, and a state over the limit.

**Found by** reading, for [D202](D202-a-collection-differed-until-it-was-loaded.md).

**Cause** A state is saved once for a batch. Only if that fails is it saved after each update, to find the one to reject.

**Why it is left** Nothing is lost, and each answer is true: both updates were applied, in order, and what they left was saved whole. Only a save after every update could tell,
and that would cost a busy actor most of its throughput.

**Test** `BatchingPropertyTest#norDoesThatToAnUpdateWhichLeavesWhatCannotBeSaved` is expected to fail.
