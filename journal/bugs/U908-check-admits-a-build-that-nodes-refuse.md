# U908. `tern check` passes a build that every node refuses, and `tern upgrade` stops a node for it

**Open.** No fix has been tried.

**Found by** A test of deploys from outside. The cause is from reading.

**Class** other promise; small.

**Promise** upgrades.md, the check "exits with 1 if the build would be refused", and `tern upgrade` makes it "before it stops any node"; docs/actors.md, if an added field's initial value cannot be made or passes 256 KiB, "the build is refused".

**Takes** plain use: an added field that starts as a map of 600 by 600 bytes of noise.

**Expected** exit 1. **Got** "The build keeps all that is stored". The upgrade stops a node, which then exits, and stays down.

**Cause** `runtime/server/src/main/java/dev/tern/server/BuildCheck.java` never makes the values, as `core/cluster/BuildGate.java` does.

**Test** `./tern bugs U908` is expected to fail.
