# D7. Turning a class into a record zeroed a field that was added to it earlier

**Fixed.**

**Showed** A class gained `int wear = 100`, and then became a record. Every actor that had had no update since the first build showed 0.

**Cause** A field that the bytes lack has its initial value in a class, and zero in a record. The schema did not say which a struct is.

**Fix** The schema marks the classes within an actor, by a prefix to a name that is only ever shown, so its format is unchanged. A build that makes one a record is refused.
A schema that an earlier release recorded has no marks, so [the first build after such a release may change no type](../first-build.md).

**Test** `ChangedByABuildTest`, which failed before the fix, and `SchemaHistoryTest`.

**Cost** The change is refused even if the class never gained a field. A build with such classes has a new fingerprint, so its first start needs the directory, and is judged as a new build.

**Attacked** The new fingerprint made every earlier build a stranger. A cluster that had gone back a build refused that same source once it was compiled again, and could not go back to any.
Now a schema is also known by its fingerprint without the marks. `SchemaHistoryTest#aBuildFromBeforeClassesWereMarked*` failed before that. A real cluster that 675720e5 had written, and taken a build forward and back, then served both sources compiled again.

**Attacked again** That mend was read, and nothing was found.

**Found by** The reviewers of `675720e5`.

**Test** of the upgrade: `UpgradeCheckTest#itMayChangeNoTypeIfAStateCanLackAField`, and of a restore, `#aBackupIsHeldToTheSameUnlessTheClusterWasUpgradedFromIt`.
