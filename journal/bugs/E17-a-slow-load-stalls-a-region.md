# E17. A slow load holds a loop until it loses its shards

**Shows** One letter leaves a state whose `@OnLoad` spins. It was stopped up to 18 times before a ban ended it, and 647 other calls failed. A load of 1.2 s is
never stopped, and failed 120.

**Cause** `GuardedType.CODEC_SLACK` allows a load or save 1.6 s, which is longer than a loop may be silent. So the verdict is fenced, and the next owner starts
again.

**Fix** Not tried yet. Give `@OnLoad` and constructors the plain limit, and count the offence before the commit.

**Test** `./tern bugs E17`.
