# K11. An old caller that passed a record back erased its new component

Fixed in part.

**Showed** A caller of the old build read `Sword(edge, runes)` as `Sword(edge)`, passed it to `wield`, and was confirmed. The runes were gone.

**Cause** What a result held beyond the caller's own class was thrown away. An old host also left it out of the results of its queries.

**Fix** A Java client or task keeps the newer fields beside the object that they were read for, for as long as that lives, and writes them when it is an argument or a task's result.
An old host writes them into its queries' results.

A caller that makes a new record from the old one still sends none. Its update is now rejected if the actor holds a value of the missing component (`OmittedFields`).
A copy and a sequencer judge it alike, so an old copy is no way round. Letters and reminders from before the upgrade still run.

**Left** New code that is given such a record cannot tell it from one whose component is zero. If a task or a letter takes it to another actor, or an update copies the component into another field, a stored value can be overwritten.
Where the record enters, nothing is yet at stake, and its bytes are those of an old client's own record. So a rule that stops this call stops every old client of that method from the upgrade on,
and the guide promises that they are served. No host can keep both.

**Test** `NewComponentTest`. `anOlderClientThatPassesTheRecordBackDoesNotEraseIt` failed before, and now covers both kinds of actor and an old copy. `norDoesOneWhoseRecordNewerCodePassesOn` is expected to fail.

**Cost** A weak entry for each object that carries a newer field, which waits if it is passed to an old host. Arguments that hold records are walked once more, and for an old caller so is the state.
An old client is rejected by an actor that holds the component even if its update would have done no harm.

**Attacked** By reading: tasks that resume on another build, and dropped components. Nothing was found beyond what is left above.
