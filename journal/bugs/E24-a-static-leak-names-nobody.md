# E24. A leak into a static field ended a node, and no log named it

**Showed** 649 calls that each kept 512 KiB ended a node of 384 MiB. No line named the field or the method.

**Cause** `RunMemory` judges one run at a time, and `OutOfMemoryExit` knows only that the heap is full.

**Fix** While the heap is half full, `StaticFields` guesses the size of the game's static fields twice a second, from a few elements of each collection. It logs any that holds an eighth of the heap, and again for each eighth more.
Nothing within the JVM can free that memory, so the node still ends if the leak goes on.

**Test** `FullHeapTest#aStaticFieldThatFillsTheHeapIsNamed` fails without the fix. On real processes the field was named three times before the node ended.

**Cost** The game's static collections are read from another thread meanwhile. Only woven classes with a static initializer are looked at, and no object of a library is opened.

**Attacked** By reading. Nothing was found.
