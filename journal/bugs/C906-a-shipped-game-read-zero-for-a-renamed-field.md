# C906. A shipped C# game read 0 for a renamed field

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** A build renamed `gold` in a result with `@RenamedFrom`. A game from before read 0 for 500, as a confirmed value.

**Cause** The generated reader left a field that did not come at its default.

**Fix** It requires every field, and the call fails with `UnreadableResultException` otherwise. That holds for nullable fields too: a node sends those as `null`, and a renamed one would be as wrong.

To send the old name as well was rejected, since the manual says that JSON uses the new one. It costs this: a game cannot read a result from a build that lacks one of its fields yet. Games that have shipped keep their old reader.

**Test** `AFieldThatALaterBuildHasRenamedIsNotTakenForZero`, which `CSharpClientIT` runs. It failed without the fix.
