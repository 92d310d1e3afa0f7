# E24. A leak into a static field ended a node, and no log named it

**Showed** 649 calls that each kept 512 KiB ended a node of 384 MiB. No line named the field or the method.

**Cause** `RunMemory` judges one run at a time, and `OutOfMemoryExit` knows only that the heap is full.

**Fix** While the heap is half full, `StaticFields` guesses the size of the game's static fields twice a second, from a few elements of each collection. It logs any that holds an eighth of the heap, and again for each eighth more.

**Left** The node still ends if the leak goes on, so that it is replaced. What the game can still reach cannot be freed without changing its answers, and the JVM does not tell which runs keep what they allocate.
So the only way to live on is to run none of the game's code, which is what ending does.

**Test** `FullHeapTest#aStaticFieldThatFillsTheHeapIsNamed` fails without the fix. On real processes the field was named three times before the node ended. `#andEndsNoNode` is expected to fail.

**Cost** The game's static collections are read from another thread meanwhile. Only woven classes with a static initializer are looked at, and no object of a library is opened.

**Attacked** By reading. Nothing was found.

**Found by** The reviewers of `675720e5`.
