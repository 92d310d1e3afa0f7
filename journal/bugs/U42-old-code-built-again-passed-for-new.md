# U42. Old code that was built again served in place of the release that had moved its value

**Showed** While a drop was rolling out, a node started on code from before the move, in jars that the cluster had not seen. It served, and the nodes on the right release gave up their shards.

**Cause** [D21](D21-old-build-with-the-same-schema.md)'s check was made only of builds that were on record. Any other was recorded first, and so became the last of its schema.

**Fix** A build is judged before it is recorded. One that uses a dropped field is refused if the last build of its schema is another.

**Test** `LongAbsentBuildTest#andFromJarsThatWereBuiltAgain` failed before.

**Cost** Going back across a drop needs the very jars that ran last before it, and no release of code alone can follow it.

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break the fix of [D21](D21-old-build-with-the-same-schema.md).
