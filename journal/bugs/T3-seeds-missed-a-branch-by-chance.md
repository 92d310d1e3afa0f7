# T3. Fixed seeds could miss a rare branch after any change to a protocol

**Showed** `SHARD_REOPENED` was reached by 2 seeds of 650, and a damaged snapshot by 2 of 500. Such a branch is missed one time in seven.

**Cause** The tests demanded that fixed seeds reach every branch, but any change sends each seed down a new path.

**Fix** `SeedBatch.runUntil` runs the same first seeds, and then as many again, up to four rounds, while a branch is missing. It stops after a round in which any seed failed.

**Test** `SimulationTest`, `StoreSimulationTest`, `RecoverySimulationTest` and `UpgradeSimulationTest`.

**Cost** A branch may become four times rarer before a test says so. A run that needs further rounds takes up to four times as long.

**Attacked** By reading. Every seed that ran before still runs, as the same kind, and any failure in any round fails the test. No branch left the lists, and none joined the exemptions.
A branch must now have been counted, where some lists asked only that its name was there.

**Found by** The reviewers of `675720e5`.
