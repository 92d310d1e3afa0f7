# E24. A leak into a static field ends a node, and no log names it

**Shows** 649 calls that each keep 512 KiB ended a node of 384 MiB. No line names the field or the method.

**Cause** `RunMemory` judges one run at a time, and `OutOfMemoryExit` knows only that the heap is full.

**Fix** Not tried yet. When the heap stays three quarters full, size the game's static collections, log the largest, and stop gracefully. Nothing within the JVM
can free that memory.

**Test** `./tern bugs E24`.
