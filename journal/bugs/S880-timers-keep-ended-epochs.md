# S880. Timers kept ended epochs, and an overloaded host ran out of heap

**Showed** 6,000 socket players were set to send a lobby 30,000 updates a second, on three cores that carry about a quarter of that.
After six minutes its host had 795 MB of live heap, with 570 MB in arrays of bytes, and it exited. The bench saw no wrong answer, but could not finish.

**Cause** A heap dump, in which we followed each array to its root, showed the lobby's pages three times over. An overloaded shard loses its epoch and is loaded again.
The old epoch gave its memory back to the budgets at once, but the timers that it had set, some for minutes, kept all of it alive.

The host also held 85,000 lookups in the copy's archive, each with its call. They stayed until their read came, though a call gives back its share of the budget when it times out.

**Fix** A timer reaches its epoch only through `ScheduledTurns`, which lets go when the epoch ends. And while a read of its archive is 2.5 s old, a copy refuses the updates that would need another.

**Test** `ScheduledTurnsTest`, and `ManyVerdictsTest#repeatsDoNotPileUpBehindAReadOfTheArchiveThatIsOverdue`. [The runs](../real-players.md#who-held-the-bytes) say what is left.
