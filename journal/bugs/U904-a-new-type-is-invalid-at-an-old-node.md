# U904. While a build that adds a type is rolled out, watches end, and confirmed updates are told `invalid`

**Open.** No fix has been tried.

**Found by** A test of deploys from outside. The cause is from reading.

**Class** wrong answer; other promise.

**Promise** docs/actors.md, "add a type: Nothing"; docs/watching.md, "If its host's build lacks the query, it waits for one that has it"; docs/http.md, a receipt answers on any node, and a repeat gets the first outcome. upgrades.md advises releasing clients only after the rollout, but for going back says that actors of such types "wait for a build that has them".

**Takes** an unfinished rollout (or, by reading, going back), and a shard that moves to an old node, as at a restart.

**Expected** `refused`, and watches that go on, as for a new method of an old type. **Got** 12 of 34 receipts and 12 of 34 keyed repeats of *confirmed* updates were `invalid` ("this cluster hosts no such actor type"), through an upgraded node. 12 watches ended for good.

**Cause** `core/Catalog.java` answers `Invalid` for an unknown type, though the topology's schema has it. `core/watch/StandingQueries.java` and `core/host/HostDispatcher.java` pass that on.

**Test** `./tern bugs U904` is expected to fail.
