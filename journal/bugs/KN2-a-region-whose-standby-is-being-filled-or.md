# KN2. A region whose standby is being filled or replaced cannot be promoted, even for `@Survives` updates

**Open.**

**Found by** A reading of the project's own records.

**Showed** A region cannot be promoted while its standby is filled or replaced, after standby and spare were both silent for 3 s or behind for 30 s, or without its spare; if it is destroyed then, even earlier `@Survives` updates go back to a backup.

**Takes** several faults. **Evidence** reading.

**Left to try** None named.

**Test** None named.
