# M83. A state that only a stand-in has shown can be taken back by a failover

Open.

**Showed** A store is away, and a stand-in shows the sequencer's state of an actor that the region has never stored. The host dies, and the store comes back with commits of 0.6 s or more.
The successor shows the empty actor for a moment, and calls it stale. Nothing confirmed is lost, and Java clients and sockets are not shown an older `confirmed` view.

**Cause** A stand-in leaves no subscription, so no sequencer owes the successor anything, and its copy is merely cold. It looks for its sequencer through its own store, which outlasts its wait.
From 0.8 s that was so before [M80](M80-a-late-shard-and-a-late-sequencer.md), whose fix ends the wait sooner for a call that would time out, and for all that come after it.

**Tried** With the full wait, commits of 0.6 s pass and those of 0.8 s do not, and M80 is back. A lead: a cold copy could ask every region, as a stand-in does, which needs no store.

**Test** `UnsavedViewTest#norDoesOneThatAStandInShowed`, which is expected to fail.
