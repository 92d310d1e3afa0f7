# KN6. A node that was declared gone but still runs can serve as a second group

**Fixed.** A fence that lies is a limit of [the fault model](../../docs/promises.md#what-no-system-avoids).

**Found by** A reading of the project's own records.

**Showed** A node that was declared gone but still runs can serve as a second group, with a member that the old disks do not know of.

**Takes** operator, and old disks. **Evidence** reading.

**Cause** The two on the near side hear the same whether the third is dead or cut off, and nothing made sure that it was dead.

**Fix** `tern gone` runs `fence.node_command` before any group goes on. A machine that has lost its power has no [record of its last run](../last-run.md), and so cannot resume with its fellow.

**Test** `SilentLossesTest#norDoesItOnceItIsFencedThoughNoConfigurationNamesItsFellow`, `CommandFenceTest`, and `EmptyDisksIT#ifThatRegionNeverReturnsItsNodeIsFencedAndItIsPromoted`.
