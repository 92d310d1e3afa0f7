# Why every rejection is undone

An update that throws must leave the state untouched. The runtime sees to that by decoding its last checkpoint and
running the updates since. In a contended lobby a rejection is an ordinary answer, and each costs a decode of the whole
state, though nearly all updates check first and change afterwards. We tried to know when there is nothing to undo.

| option | why not |
| --- | --- |
| The author declares it | One mistaken annotation corrupts the state, silently. |
| Compare the state's bytes after a rejection | Needs an encode before and after, which is the cost to be avoided. |
| Track writes at run time | Needs rewritten bytecode, and wrappers for arrays and collections. |
| Analyse typed trees | A processor runs before bodies have types, and the answer is a constant in the code that it writes. |
| Analyse untyped trees in a closed world | Built, shipped, and removed. |

The analysis took 400 lines, and proved every update of the sample. It was also wrong in at least five ways, of which
`orElseThrow` is everyday code, and each miss saved a change that its caller had been told was rejected
([U1](bugs/U1-rejected-update-kept-its-change.md)). Do not bring back a proof that sees no types.

An undo runs good updates a second time, and it is the second run that is saved. What that means for their letters and
answers is under [D4](bugs/D4-letters-of-one-run-and-state-of-another.md).
