# D113. A new initial value of an added field changed the actors that were stored without it

**Partly fixed.** No fix is possible for [what is left](#what-is-left).

The first node to record a build makes the value once, and its bytes stay in the history: see [the design](../missing-values.md). `ChangedByABuildTest#orIsHandedToAnotherConstructor` failed before,
and `AddedFieldsTest` has the other cases. Disk format 5 named the added fields without their values, so the first build under this release gives them.

A cluster that a release of format 6 or 7 took over does not show that it is so old. So at the upgrade to format 9, every cluster that has had two schemas records the initial value of each field that has no entry, within 32 KiB.
Those values are only presumed to be needed, so no build or restore is refused for one: a large one is not recorded, and where two classes become one the first stands. `UpgradeCheckTest#soDoesOneInAClusterThatALaterReleaseTookOverWithoutRecordingIt` failed before.
It costs such a cluster a path and a value for each field of a class, in its topology, and one run of a constructor for each.

## What is left

In such a cluster, the build that first runs under this release decides the value. If that build changes it, or a large one changes later, a state that lacks the field changes with it. `#evenIfTheBuildThatComesWithThisReleaseChangesIt` is expected to fail.

Take two clusters with the same disks, of which one ran `wear = 100` and the other `wear = 7`. Neither value was ever stored, and the old code is gone. Given one new build, Tern does the same in both, and is wrong in one.
It could only refuse, and it cannot tell these clusters from any other that has had two schemas. That would refuse nearly every upgrade, and every change of a large initial value, both of which the manual allows.

## The earlier fix

The rest of this page is the history of a fix that is gone.

**Showed** A class gained `int wear = 100`, and a later build made that 7. An actor that had had no update since the first build showed 100 and then 7, at the same version.

**Found by** a tester, by reading, and shown in the simulator.

**Cause** A field that the bytes lack gets its initial value at each load, and the schema did not hold that value.

**Fix** The schema holds a digest of each initial value, and the history lists the fields that were added later. A build that changes the initial value of such a field is refused. The compiler spells a constant by its value, wherever it is declared.
It spells any other value by the code that computes it, which it follows through the fields and methods of the same file, and adds what the class's blocks and its loading constructor do to the field. At first it counted all those as one value.
The names of types, the capacity of a collection and a record's trailing zeros are left out, so a class can still be renamed, and a record gain components.
The fields of an object within such an initial value count as added too, since it is made anew at each load.

**Still open** A change goes unseen if it lies in code of another file or a library, in a method that a constructor calls, in a condition or local variable of the constructor, or in another constructor. So does a new constant of an enum whose `values()` the initial value uses. To refuse that would bar new constants for good.
One compilation may have the source of another file and the next only its class, so to follow it would refuse builds that have not changed. A change also goes unseen in a field that was added under an earlier release, or before a restore into a cluster that knew all of the backup's builds.
The exact value could be had by making an object when the schema is made. That was not built: it runs the application's constructors unguarded at each start, cannot make an actor that takes services, and a value that differs from run to run would have every node refused.

**Test** `SchemaHistoryTest#theInitialValueOfAnAddedFieldStays`, and `ChangedByABuildTest#anAddedFieldKeeps*`. `#alsoIfThatIsComputed` failed after the first fix, and `SchemaHistoryTest#soMayCodeThatLeavesItAsItWas` guards the other side. `ChangedByABuildTest#orIsHandedToAnotherConstructor` is expected to fail.

**Cost** Such a field keeps its initial value for good, and a build that computes the same value in another way is refused too. Who may read the schema can test a guess at an initial value.

**Attacked on real processes** One attack succeeded, in all four runs, and it came from this fix: [D120](D120-an-initial-value-hid-the-build-before-a-drop.md), which is mended. A build that differed from an earlier one only in initial values could count as deployed before, so its schema did not become the latest.
That happened if it set a value back, or if an earlier release recorded the same fields. Such a build moved a value, and the next dropped the old field. Going back to the build from before the move was then admitted, and an update that it confirmed was gone under the latest build.
Without such a history, going back was refused. In one more run, the rollout of the drop made a host of the last build give up its shards. A new initial value of a field that was added under the earlier release was admitted, as said above.

**Attacked again** On real processes two changes were admitted, and changed an actor at the same version: `new Cap(null)` became `new Cap(0)`, and an enum gained a constant under `List.of(Perk.values())`. `tern check` refused another unit of time and another value within an added object, and passed a new field or constructor of that object. It also refused two sound builds: one named `60 * 60` as a constant, and one added an overload of a factory that the initial value calls. A null is now told from a zero, and that case of `#theInitialValueOfAnAddedFieldStays` failed before.

**Since then** [the first build after such a release may change no type](../first-build.md), and the initial values of all its fields are recorded. `UpgradeCheckTest#aFieldThatWasAddedUnrecordedKeepsTheInitialValueThatItHadAtTheUpgrade` failed before. That page says which values cannot be.

**Last** A value that shares an object is now recorded too, and a large one by its digest. `#oneThatSharesAnObjectKeepsItsValueToo` and `#aBuildThatChangesOneThatIsTooLargeToRecordIsRefused` failed before.
