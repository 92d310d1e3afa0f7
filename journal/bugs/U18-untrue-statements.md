# U18. Statements in the documents were not true

**Showed** By reading them against the other bugs.

| page | it said | now |
| --- | --- | --- |
| `actors.md` | Whatever an update throws, the state stays as it was. | True since [U1](U1-rejected-update-kept-its-change.md). |
| `actors.md` | Nothing need be done to turn a class into a record. | It says that this is refused ([D7](D7-a-class-that-became-a-record-lost-a-value.md)). |
| `actors.md` | A dropped field is carried along unread. | True, but it could merge the keys of a set. Such an actor is now refused ([U6](U6-a-new-build-merged-a-set.md)), and the row says so. |
| `actors.md` | The test kit sees more, also of queries. | True since [U19](U19-a-query-changed-the-state.md). |
| `clean-rejections.md` | One assumption remains. | Gone, with the proof that it was about. |
| `backup.md` | A backup holds every update that was confirmed before it began. | True since [U3](U3-old-handover-stood-in-for-an-actor.md). |
| `backup.md`, `runbooks.md` | A backup of each region, with the clients stopped, loses nothing. | Both ask for one backup of all, of which it is true ([U7](U7-letter-between-two-reads-of-a-backup.md)). |
| `typescript.md` | A doubt can be settled later by its key, and a verdict is followed across reconnections. | True since [U5](U5-typescript-client-changed-region.md). The first now names its 15 minutes. |
| `typescript.md` | A verdict is followed with no limit of time. | It now says that a client which was long away may not learn it ([M20](M20-a-long-absence-loses-the-verdict.md)). |
| `typescript.md` | Refused means that no attempt can have been applied. | True since [U13](U13-refused-of-an-applied-update.md). |
| `client.md` | It answers within its deadline. | True since [U11](U11-java-client-never-answered.md). |
| `postgres.md` | Founding uses an empty schema of that name. | True since [U15](U15-region-founded-again-on-its-old-schema.md). |
| `security.md` | A player may call 200 times a second. | It says 60, which is the default. |
| `test-kit.md` | The kit catches unseeded randomness. | It now says where it does not ([U16](U16-the-test-kit-misses-randomness.md)). |

**Cause** Most described what was meant, and the code did otherwise. The rate was out of date.

**Fix** The code was mended for most, and the words for the rest. M20 and U16 stay open: to describe them does not mend them.

**Test** Those of the bugs that are named. No test reads these sentences.

**Cost** None.

**Found by** The reviewers of `675720e5`.
