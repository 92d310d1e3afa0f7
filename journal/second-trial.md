# A second trial, from the documents alone

A small game was written in a project from `tern new`, before its author had read Tern's source: accounts with sealed items, a trade, a match with a tick, events and presence, a leaderboard and a daily reset.
The commands for data were then tried on five regions. It did not compile at first.

| met | decision |
| --- | --- |
| A query cannot return `bag.values()`, which is a `Collection`. | [Built and not landed](unlanded.md): parameters and results may be one, and are sent as a list. A field may not: a set in it would come back as a list, and take duplicates. |
| `OptionalInt` is refused. | Likewise not landed: built-in adapters store it as an `Optional`, so no format or client changed. |
| `Queue` is refused, with a list of twenty types. | Still refused, since a `PriorityQueue` in it would come back unsorted. The error names the one replacement. |
| An `EventLog`, a `Ranking` or an array cannot be `final`. | Left. It needs either a write to a final field, or reading into the object, with the rules for shared objects. |
| `Locale` needs an adapter, and `new HashMap<>()` is refused. | Left. Not every locale survives its language tag, and a hash map's order differs between machines. |
| The update `score` made every query of a leaderboard unproved, and the warning pointed into that update. | `Ranking.Entry` has a component `score`, and the proof followed every method of that name. It now reads only the record's own accessor. |
| `--url localhost:7101` gives a stack trace. | It is refused with an example. Assuming `http` could send a token in the clear. |
| A cursor file with a byte order mark, or in UTF-16, is refused. | The first is read, and the second is refused with its cause. |

## A wait for `allOf` on the client's thread

`allOf` makes a future of the JDK's own, whose `join` the client cannot override.

| option | |
| --- | --- |
| Complete futures on other threads | Every answer would pay a hand-over, and continuations would lose their order. Not built. |
| Fail every open future once the thread is stuck | Every call would pay for a shared set, and verdicts that other threads await would be lost. Not built. |
| Fail the calls that the stuck turn itself has made | Chosen. Calls from other threads pay nothing. They fail as in doubt, since they are still sent. A wait for calls that were made earlier still hangs. |
