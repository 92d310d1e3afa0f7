# U908. `tern check` passed a build that every node refused

**Fixed.**

**Found by** a test of deploys from outside.

**Showed** A build added a field whose initial value was too large to record. The check passed, and `tern upgrade` stopped a node that then stayed down.

**Cause** Only a node made the initial values of added fields.

**Fix** The check makes them by the same code. A node's status hides the recorded values, and now gives their sizes, so that the check counts them too.
It so runs the constructor of a class that gains a field, and starts any service which that takes. If such a type cannot be made there, it says that only a node can try that type.

**Test** `BuildCheckTest#oneIsNotFitWhoseNewFieldCannotBeRecorded`.
