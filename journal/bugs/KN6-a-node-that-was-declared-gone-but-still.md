# KN6. A node that was declared gone but still runs can serve as a second group

**Open.**

**Found by** A reading of the project's own records.

**Showed** A node that was declared gone but still runs can serve as a second group, with a member that the old disks do not know of.

**Takes** operator, and old disks. **Evidence** reading.

**Left to try** None named.

**Test** None.
