# U910. A widening's rollout ended the watches of the TypeScript and C# clients

**Fixed.**

**Found by** a test of deploys from outside.

**Showed** A watcher's node was upgraded after the actor's, and could not read a value meanwhile. The watch failed with `InDoubt`, and no value came again.

**Cause** Both clients ended a watch at anything but a value or a refusal.

**Fix** They skip a push that is in doubt, and resume from the mark before it, so an upgraded node gives them that value. A value that has no JSON form on any node is now silent, but for the node's log.
A Java client decodes for itself, and no wait would help it, so its watch still ends with the reason.

The node also left the mark off such a value, against its own manual, and now gives it.

**Test** "a watch is given no value that its node could not read, and goes on" in TypeScript, and `AWatchSkipsAValueThatItsNodeCouldNotReadAndEndsIfItsListenerThrows` in C#. Each replaces one that wanted the watch to end.
