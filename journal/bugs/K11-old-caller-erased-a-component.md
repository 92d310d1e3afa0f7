# K11. An old caller that passed a record back erased its new component

Fixed in part.

**Showed** A caller of the old build read `Sword(edge, runes)` as `Sword(edge)`, passed it to `wield`, and was confirmed. The runes were gone.

**Cause** What a result held beyond the caller's own class was thrown away. An old host also left it out of the results of its queries.

**Fix** A Java client or task keeps the newer fields beside the object that they were read for, for as long as that lives, and writes them when it is an argument or a task's result.
An old host writes them into its queries' results.

**Left** A caller that makes a new record from the old one, or reads JSON through an old node, still sends none. Its bytes are those of a record that it made itself, so no host can tell the two apart.
The only cure is to refuse every update whose argument lacks a component, which stops all old clients of that update at each such upgrade. That was not built.

**Test** `NewComponentTest`. Its two new cases failed without the fix. `anOlderClientThatPassesTheRecordBackDoesNotEraseIt`, whose caller makes its record, is still expected to fail.

**Cost** A weak entry for each such object, only while builds differ. A record that carries a newer field waits if it is passed to an old host.

**Attacked** By reading: tasks that resume on another build, and dropped components. Nothing was found beyond what is left above.
