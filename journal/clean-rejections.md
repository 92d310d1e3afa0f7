# Which rejections are undone

An update that throws must leave the state untouched. The runtime sees to that by decoding its last checkpoint and
running the updates since. In a contended lobby a rejection is an ordinary answer, and each costs a decode of the whole
state, though nearly all updates check first and change afterwards. We tried to know when there is nothing to undo.

| option | outcome |
| --- | --- |
| The author declares it | One mistaken annotation corrupts the state, silently. |
| Compare the state's bytes after a rejection | Needs an encode before and after, which is the cost to be avoided. |
| Track writes at run time | Chosen, once the node rewrote bytecode anyway. See below. |
| Analyse typed trees | A processor runs before bodies have types, and the answer is a constant in the code that it writes. |
| Analyse untyped trees in a closed world | Built, shipped, and removed. |

The analysis took 400 lines, and proved every update of the sample. It was also wrong in at least five ways, of which
`orElseThrow` is everyday code, and each miss saved a change that its caller had been told was rejected
([U1](bugs/U1-rejected-update-kept-its-change.md)). Do not bring back a proof that sees no types.

An undo runs good updates a second time, and it is the second run that is saved. What that means for their letters and
answers is under [D4](bugs/D4-letters-of-one-run-and-state-of-another.md).

## Marks at run time

We had thought that tracking needs wrappers for arrays and collections. It does not, since we need only know *whether* anything may have been written.
`WriteWeaver` puts a mark before each store to a field or an array, and before each call of code that is neither woven nor on a short list of the JDK's reads.
Callbacks from the JDK, such as `toString` or the lambda of `orElseThrow`, are woven code and mark their own writes. What is unknown counts as a write, and costs only the undo.

| how a mark is kept | outcome |
| --- | --- |
| A flag in a thread-local | A look-up for each store. Not built. |
| A flag or a counter in a slot that threads may share | Another thread's reset, or its stale increment, hides a write. Not built. |
| **The thread's id in such a slot, cleared by any write** | One plain store, and a race can only cause an undo. |

An owner keeps a rejection that it did not undo in its redo log. If the updates before it are later run again, it must come out the same.

On one thread, with a state of 4 MiB, every second update rejected and an encoding every 350 ms, `LiveState` ran 739 and 1,522 updates a second with the undo, and 5.7 and 6.5 million without.
Each figure is two seconds of a trivial method. No workload of the bench rejects, so this was not measured on a cluster.

The simulator does not weave, so seeds never take this path. `WriteMarksTest` has fifteen ways to change the state and then reject, and compares 15,000 random updates of woven code with unwoven.
One class that cannot be woven turns the marks off for its node.

A second reading found one missed write: `get` reorders a `LinkedHashMap` in access order. Code that may make such a map now turns the marks off too.

The marks' cost did not show above the noise of a busy machine. In three runs each, in turn, the bench's update on a state of 1 MiB took 227 to 284 ns without them and 224 to 334 ns with them, at the quickest tenth of 120 slices.
