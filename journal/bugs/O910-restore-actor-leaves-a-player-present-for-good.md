# O910. After `restore-actor`, a player who has gone stays present, and one who watches is absent

**Open.** No fix has been tried.

**Found by** A test of the operator's tools from outside. The cause is from reading.

**Class** wrong answer. data.md says that "only the state goes back", and does not mention presence.

**Promise** watching.md, a `@Presence` query "tells its actor who watches it", and `joined` and `left` "come by turns".

**Takes** plain use: `restore-actor` of an actor whose watchers have changed since the backup.

**Expected** `[bo]`. **Got** `[ana]`, still after 40 s.

**Cause** who is present is kept in the header's agenda (`core/effects/ActorPresence.java`), which `core/ownership/ActorRepairs.java` (`restore`) leaves as it is while the state goes back.

**Test** `./tern bugs O910` is expected to fail.
