# K11. An old caller that passed a record back erased its new component

**Partly fixed.** Nothing is erased, but a call that lacks a field is not run. The schema check now refuses a new field anywhere in the parameters of an update or a task, so no value is made up: see [the design](../missing-values.md).
`OlderCallTest#aNewFieldAnywhereInAParameterIsRefused` fails without that. The guards below, and their tests, are gone. The two marked cases began with a build that is now refused.

A letter, reminder, journaled update or task call that an earlier release stored may lack a field which that release let a parameter gain. At first it was read as zero:
on real processes, a reminder to wield `Sword(5)` replaced `Sword(6, 9)` with `Sword(5, 0)`, where the last release would have rejected it.
Now such a call is not run, even if it would erase nothing. Generated code already counts the fields that it reads, so only a call that lacks one pays for finding which.
If the latest build has dropped a field that the host still uses, the call is refused for now, or waits.

`OlderCallTest` has the reminder, the call, the task and the tentative update, and `NewComponentTest` has the drop. The planted bug `K11-lacking-field-is-invented` removes the check.

A lacking `Optional` or `@Nullable` field was at first excused, since JSON may leave one out. So an old reminder still erased it. Now `FromJson` marks a struct that it leaves fields out of (`Field.LEFT_OUT`),
and only such a struct is excused. To write `null` for each would have needed no mark, but a class's field would then be null where the documents promise its initial value.
`OlderCallTest#aReminderThatLacksAnOptionalFieldErasesNothing` failed before, and `JsonCallsTest` has the updates that leave fields out.

**Cost** Earlier releases wrote no mark. So a call that they stored from JSON with a field left out is not run either, and the changelog says to let those drain.
A dead letter stores only its kind of cause, so it is the receiver's log that names the field. A host that has yet to hear of a drop rejects the call.

**Left** Such a call is not run even if it would do no harm: `OlderCallTest#oneThatWouldEraseNothingIsRun` is marked as expected to fail. It takes a call from a release before `77c1a9ed`, and ends in an `orElse`, a dead letter, a rejection or a listed task.
To run it, a value must be made up, since its sender never had one. Whether that does harm can depend on code that runs days later, or in another actor. Trial runs were built to find out, and missed such cases, as the history shows.
Nor can an `Optional` that JSON left out be excused. Those releases wrote no mark and did not record when a parameter grew, so its bytes are those of the reminder that erased a value.

The rest of this page is the history of the earlier fixes.

**Showed** A caller of the old build read `Sword(edge, runes)` as `Sword(edge)`, passed it to `wield`, and was confirmed. The runes were gone.

**Cause** What a result held beyond the caller's own class was thrown away. An old host also left it out of the results of its queries.

**Fix** A Java client or task keeps the newer fields beside the object that they were read for, for as long as that lives, and writes them when it is an argument or a task's result.
An old host writes them into its queries' results.

A caller that makes a new record from the old one still sends none. Its update is now rejected if the actor holds a value of the missing component (`OmittedFields`).
A copy and a sequencer judge it alike, so an old copy is no way round.

The update is also tried on an object of its own (`OlderBuildUpdate`). If that takes a value from any field, it is tried again with the component filled in. A field that then keeps more values
was given a copy of the component, and the update is rejected. A letter, of an old build too, is judged by these trials alone, so a reminder from before the upgrade fails only if it would erase something.

The calls of a task, and the letters of an update, leave the component out again wherever it is still zero, or for a class still has its initial value. So their receivers judge them alike.

**Left** The zero can still do harm once it is no longer known for what it is. An actor that holds no runes may store the old client's sword, and a later update may send that on.
So may an update or task send the bare number, or compute another value from it. Each is a step that the code also takes, rightly, with a zero that a new client has sent.

**Tried** Every old call was rejected whose trial with the component filled in left another state than its trial with the zero. That mended `norDoesASwordThatAnotherActorHasKeptForAWhile`.
It also rejected old clients and their tasks before any value existed, so no such component could be added without failing calls. Three tests that forbid this failed. And it did not mend `evenIfAnOldNodeStoredIt`, so it was undone.

No complete fix is possible. In that second case the sword is stored by a node that has never heard of runes, and must serve the call. What it stores is what any sword from before the upgrade is.
The later update is new code that sends such a sword, which an application may well mean. To reject it would keep every sword from before the upgrade from ever replacing one with runes.
One narrowing has not been tried: a Java client that has been shown runes could refuse to send any sword of its own making. It would mend neither case, since their client has read nothing.

**Test** `NewComponentTest` and `OmittedFieldsTest`; `anOlderClientThatPassesTheRecordBackDoesNotEraseIt` failed before. `OlderCallTest` has the letter, which was the marked case, the copy into another field, and the class.
Its `norDoesASwordThatAnotherActorHasKeptForAWhile` and `evenIfAnOldNodeStoredIt` are expected to fail.
The first could not have passed under any fix, since the other actor sent its own sword even if it had been given none. It now sends only one that it was given.

**Cost** A weak entry for each object that carries a newer field, which waits if it is passed to an old host. Arguments that hold records are walked once more, and again for each letter.
An old caller's update runs up to three times, each with a load and a save. It is rejected by an actor that holds the component even if it would have done no harm. So is a call of its task, whose earlier calls stand.
A letter that would erase a value is rejected, and takes its fallback or becomes a dead letter.

**Attacked** By reading: tasks that resume on another build, and dropped components. Nothing was found beyond what is left above.

**Attacked again** The case of a task had been given up as impossible, and was mended as above. The rejection also struck newer callers: [U43](U43-a-newer-caller-was-taken-for-an-older.md). An empty string counted as no value, and could be erased to null; it now counts.

**Attacked a third time** With the trials and the letters' fix taken out, 13 cases of `OlderCallTest` fail. The other three guard against rejecting too much. By reading, nothing was found beyond what is left above.

**Checked** With their marks taken off, both marked cases fail at their last assertion, with the runes gone, and the other 16 pass. Only those two call `postOwn`, and its new condition holds whenever the old sword was taken. So the changed case is as strict.
The old one would have failed under any fix that rejects the old call. One that took the call and rejected the later letter could have passed it.
On real processes, a letter erased a component that held `false`, 0 or an empty value: see [W100](W100-a-json-caller-erased-an-optional-component.md).

**Found by** The reviewers of `675720e5`, among the limits that its documents admitted.
