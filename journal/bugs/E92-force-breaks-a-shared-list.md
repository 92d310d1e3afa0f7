# E92. Blocking work that was stopped left what it shared half changed

**A stated limit.** Work that waits under a lock at its limit is interrupted, and so can leave a change half made. `BlockingRunTest#workThatWaitsUnderALockIsInterruptedAndSoMayUndoItsChange` shows that it gets to undo that.
Nothing tells a wait that will end from one that will not. To spare both would let one hung connection keep its lock for good, and each later run would take one of the loop's 4,096 places behind it, until no actor had any.

**Showed** Work was sorting a list as its three minutes ended. In 12 tries of 15, with a shorter limit, the list lost elements. A stop at a check in the game's own comparator lost 50 of 200.
A stop under a lock let the next holder see a transfer that was half made. **Found by** the one who attacked [E5](E5-blocking-work-that-spins.md); the lock by a developer, while mending the sort.

**Cause** A stop is an error thrown wherever the work is. It cut the JDK's code short, and on its way out gave up every lock.

**Fix** At first force only waited 30 s longer. Now a stop, at a check or by force, is thrown only if every frame of the work may be cut short (`SafeStops`).
None may be synchronized, have a finally block or a catch of errors, be a static initializer, or belong to one of the JDK's collections, short of a plain visit such as `forEach`.
Such a stop runs none of the game's code and gives nothing back. So whoever waits his turn for what the work has cannot tell it from work that is slow.

Anywhere else the work is interrupted, and goes on until it can be stopped. At its checks it is slowed, so that all such work together has about half a core.

**Test** `BlockingRunTest#noStopGivesUpALockInTheMiddleOfAChange` has four kinds of lock, with checks and by force. All eight fail without the fix, as does `#workThatIsOverdueInItsComparatorLeavesASharedListItsElements`.
That replaces the marked case, which asked that a comparator which never returns be stopped, and the list be whole. The missing elements are then in the sort's own buffer, so the comparator now returns, a second or more past the limit.
`#butTheWorkIsStoppedOnceItHasGivenUpTheLock` guards the other side.

**Cost** Work that never leaves such a frame is never stopped. It keeps its locks, and one of its loop's 4,096 places for blocking work, until the node restarts.
If it spins inside the JDK, as a regular expression in a try-with-resources can, it also keeps a core busy: see E5. So does one whose stack is deeper than the JVM reports.

**Limits** Code that reads what other work is changing, with no lock, can see it half changed, whether or not that work is stopped.

**Attacked on real processes** With the real limit of three minutes, work spun 15 s past it in a synchronized method, a synchronized block, a `ReentrantLock`, `ConcurrentHashMap.compute` and a comparator.
Each next holder saw the whole transfer, the list kept its 200 elements, and each was stopped once it was out. Stops by force were not tried.
Work that slept under a lock was interrupted at the limit, threw, and left its transfer half made for the next holder. So code that waits in the middle of a change must undo it when it is interrupted.

**Checked** By reading. The replaced case is as strict about the list. It is weaker about the stop: it no longer asks for one, and its comparator returns.
A stop inside the JDK's sort cannot leave the list whole, so one of the two demands had to go, short of sorting a copy. No test now covers a comparator that never returns, which keeps the list short of elements for good.
