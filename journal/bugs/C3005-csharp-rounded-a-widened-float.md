# C3005. A shipped C# game rounded a float that had been widened

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** After a field became a `double`, 16777217.25 was read as 16777218 and 1e300 as infinity. The game then saved those.

**Cause** `float.Parse` rounds and overflows in silence.

**Fix** A number is unreadable as a float unless the nearest one agrees with it to its last digit. A float is sent with the fewest digits that name it.

**Cost** A second parse of each float, and up to four tries to write one.

**Test** `AFloatThatALaterBuildHasWidenedIsNotRounded` in the C# client.
