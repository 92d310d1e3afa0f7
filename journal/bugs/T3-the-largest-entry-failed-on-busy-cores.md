# T3. The store's tests of the largest entry failed on busy cores

This is the store's half of [T3](T3-seeds-missed-a-branch-by-chance.md).

**Showed** `ReplicatedStoreContractTest.holdsTheLargestState`, the case after it, and `ReplicaTest.carriesTheLargestEntryAndRefusesALargerOne` failed with
"Leader stepped down" on very busy cores. Alone they passed. `StoreSimulationTest` reached one of its branches by only 2 seeds of 500.

**Cause** The tests were wrong. They sent the largest entry once, and allowed no change of leader, though a call may fail for that. The seeds could miss their branch by chance.

**Fix** The contract makes each call with the largest state up to 20 times, for the replicated store alone. It then deletes that state, so that the next case finds a store that serves.
`ReplicaTest` proposes up to five times, each time to whoever leads. `StoreSimulationTest` runs up to four rounds of seeds while a branch is missing.

**Test** Those three classes. The state must still be read back whole, and the larger entry must now be refused as "too large", where any refusal would do.

**Cost** They no longer demand that the largest entry gets through at its first attempt.

**Found by** The reviewers of `675720e5`.
