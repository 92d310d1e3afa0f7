# Proving that a rejection changed nothing

An update that throws must leave the state untouched. The runtime can always see to that by decoding its last
checkpoint and replaying the updates since. But in a contended lobby a rejection is an ordinary answer, and each
would cost a decode of the whole state. Nearly all updates check first and change afterwards, and then there is
nothing to undo. The question is how to know. None of the options was timed; they were weighed on safety.

| option | why not |
| --- | --- |
| The author declares it | One mistaken annotation forks the copies, silently. |
| Compare the state's bytes after a rejection | Needs an encode before and after, which is the cost to be avoided. |
| Track writes at run time | Needs rewritten bytecode, and wrappers for arrays and collections. |
| Analyse typed trees | A processor runs before bodies have types, and the answer is a constant in the code that it writes. |
| **Analyse untyped trees in a closed world** | Chosen. |

Without types, `seats.get(x)` could be anything. But state and arguments can only hold JDK values and the
application types that the encoder has already listed. While no other value gets in, a call named `get` reaches
either the JDK or a method named `get` in those types. `RejectionProof` steps into every such method, and takes
a JDK call as a change unless its name is on a short list. Anything that lets another value in ends the proof:
an unknown name, a static object, an anonymous class, a constructor with a body. So does code that the JDK could
run unnamed (`equals`, `toString`, an interface), and so do `try` and recursion.

The first sketch only looked for a `throw` after an assignment. `RejectionProofTest` keeps the programs that
would fool it: a guard that mutates (`require(seats.put(..) == null)`), a loop's second turn, a `break` inside a
branch that ends in `return`, a record's validating constructor, a class of the application's named `Math`.

All 18 updates of the sample are proved.

One assumption remains: a field's collection is the JDK's own class. The compiler checks initializers, but not
what an update assigns. A subclass of `ArrayList` whose `add` throws `Rejected` would defeat the proof; it would
also stop being a subclass at the next load, so such an actor is already not deterministic.
