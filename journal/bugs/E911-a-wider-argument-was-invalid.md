# E911. While a widening was rolled out, tasks ended half done and letters died

**Fixed.**

**Found by** a test of a studio's game from outside.

**Showed** A `float` in a record became a `double`. Each task that an upgraded node ran towards an old one was rejected after its debit, and each letter became a dead letter.

**Cause** Only a new field or variant was known as a later build's. A number that did not fit, or a new constant, made the arguments invalid, which is final. A task that could not read a query's result was told that as a failure.

**Fix** All of these are a `NewerArgument`, for which calls are refused, and letters, reminders, tentative updates and tasks wait. A trade is lost, and [submitted anew](V1001-a-lost-update-ended-its-task.md).
A constant that no build has, in a request that was encoded by hand, is now refused and not invalid.

**Test** `NewerValueTest`.
