# C4007. The first `./tern call` after a build printed hundreds of warnings

**Fixed.**

**Found by** A test of the clients from outside. No release had it.

**Showed** The tutorial's first answer was buried under some 200 lines about classes that the JVM could not archive.

**Cause** The options that send the JVM's warnings to the standard error came after the one that turns them off for a call.

**Fix** A call is given only the latter.

**Cost** None.

**Test** `TutorialIT` fails without the fix, if its call is the first after a build.
