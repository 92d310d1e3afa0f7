# E2105. `tern check` refused a build whose service needs a node's files

**Fixed.**

**Found by** a test of recent fixes from outside. No release had it.

**Showed** A build added a field to an actor that takes such a service. The check exited with 1 anywhere else.

**Cause** [U908](U908-check-admits-a-build-that-nodes-refuse.md)'s fix took the service's failure for that of the field.

**Fix** If a type that takes services cannot be made, the check says that only a node can try it.

**Test** `BuildCheckTest#butOneIsWhoseServiceMayWorkOnlyOnANode`.
