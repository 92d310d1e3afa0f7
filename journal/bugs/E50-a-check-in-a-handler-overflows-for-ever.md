# E50. Endless recursion in a synchronized method never ended

**Showed** In a test, such a run never threw its `StackOverflowError`, and spun instead. No stop can end that, so it would cost a node. The fixes of
[E23](E23-synchronized-ends-a-node.md) and [E15](E15-a-stop-skips-finally.md) brought it, and no release had it.

**Cause** The handler of a synchronized or finally block covers its own first instructions. A check was woven among them. It overflowed the stack too, and so was tried again.

**Fix** `HandlerWeaver` puts such checks after that range. A run that missed one gives up its places in `MonitorQueues` as it ends.
The handler that `MonitorWeaver` adds no longer covers a return, where force could have had it free a monitor twice; that was found by reading, and has no test.

**Test** `DeepStackTest` hung for a synchronized method before the fix. Whether a case hangs depends on what has been compiled, and the other two did not. Once, 21,884 classes of common libraries were woven, and all passed the verifier.

**Cost** One more local variable for each such check.

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break a neighbouring fix.
