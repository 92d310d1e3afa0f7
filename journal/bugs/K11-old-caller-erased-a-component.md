# K11. An old caller that passed a record back erased its new component

Fixed in part.

**Showed** A caller of the old build read `Sword(edge, runes)` as `Sword(edge)`, passed it to `wield`, and was confirmed. The runes were gone.

**Cause** What a result held beyond the caller's own class was thrown away. An old host also left it out of the results of its queries.

**Fix** A Java client or task keeps the newer fields beside the object that they were read for, for as long as that lives, and writes them when it is an argument or a task's result.
An old host writes them into its queries' results.

A caller that makes a new record from the old one still sends none. Its update is now rejected if the actor holds a value of the missing component (`OmittedFields`).
A copy and a sequencer judge it alike, so an old copy is no way round. Letters and reminders from before the upgrade still run.

A task whose caller left a component out leaves it out of its own calls wherever it is still zero, so they are judged alike.

**Left** An update that is given such a record cannot tell it from one whose component is zero. If it sends the record in a letter, or copies the component into another field, a stored value can be overwritten. So can a letter of an old build, and a task that passes on a class.
Letters could be written as a task's calls are, and judged too; that has not been tried, and would fail those that wait at an upgrade. A copied component can be stopped only by rejecting every old client of the method, which the guide promises to serve.

**Test** `NewComponentTest`. `anOlderClientThatPassesTheRecordBackDoesNotEraseIt` failed before, and now covers both kinds of actor and an old copy. `norDoesOneWhoseRecordNewerCodePassesOn` failed until tasks were mended, and `OmittedFieldsTest` covers what they send. `norDoesOneWhoseRecordIsPassedOnInALetter` is expected to fail.

**Cost** A weak entry for each object that carries a newer field, which waits if it is passed to an old host. Arguments that hold records are walked once more, and for an old caller so is the state.
An old client is rejected by an actor that holds the component even if its update would have done no harm. So is a call of its task, whose earlier calls stand.

**Attacked** By reading: tasks that resume on another build, and dropped components. Nothing was found beyond what is left above.

**Attacked again** The case of a task had been given up as impossible, and was mended as above. The rejection also struck newer callers: [U43](U43-a-newer-caller-was-taken-for-an-older.md). An empty string counted as no value, and could be erased to null; it now counts.
