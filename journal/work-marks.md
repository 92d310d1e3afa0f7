# How a task's log knows its work

A log knew an update by its actor, method and arguments, and blocking work by nothing. So work [heard another's result](bugs/A10601-work-hears-anothers-result.md).
A name for work must outlast a recompile, a mended body and added work, and must tell the pieces of a loop apart. [The runtime's page](../runtime/core/effects.md#blocking-work) has the rules.

| option | why not |
| --- | --- |
| Have users name each piece, as Temporal and Restate do | It is the only way with no holes, but breaks every released program. |
| The lambda's line or number | Any edit shifts them. |
| A hash of its body | Mending work that fails is the usual reason to deploy while tasks wait. |
| Code and place, without values | A helper or a loop has one lambda for all its pieces. |
| Match only work that has ended | Work in doubt would be replaced unseen, and its minted key given to other work. |
| Code, place and values | Chosen. |

## Settings and tokens

With values in the mark, work that captures a token is stranded as soon as that changes. At run time a changed token looks just like a changed item, so no comparison of values can help.
The class file does tell them apart. `CapturedSources` follows each captured value back. If it rests only on services, static members, constants and what the work captures anyway, it distinguishes no two pieces, and the mark holds how it was read beside its value. Either may match.
So the analysis can only let more through, and where it gives up the task is stuck and not wrong. It gives up at parameters, branches and anything taken out of a collection, since a loop over a setting's list must not go by order.
A builder that is shown a loop's variable taints all that comes of it, even earlier in the loop.

At first the work's own body could taint a value, and a list of tokens that it passed on was stranded. The simulator then stranded a task whose work captured whether a set outside had its name, so `contains` now has a source.

## Lone pieces

Sources were not enough: [text made from a `Map.of`](bugs/E11503-a-changed-value-strands-a-task.md) has none, and differs in each JVM. Values need only choose among pieces of one code, so a piece that is the only one of its code should pass whatever it captures.
The log cannot say that. A loop that awaits each piece has logged only its first, and looks just the same. To wait for the second piece is too late, since the code has by then acted on the wrong result.
So it is proved from the class files, and both builds must agree. `CapturedSources` stays, for loops that capture a token. An edited piece is still held to its values, which are all that tells a mended body from other work in its place.

## Steady values

Two faults were left, and they pulled against each other. Objects and wrappers were not read, so pieces that differed only there heard each other's results. To read more would strand more, and helpers and loops were already stranded by a changed text.
One rule serves both: **a value counts if, and only if, it can differ between two pieces of one code in one run.** What can differ is read, objects too. What all pieces share chooses none of them, and may change. A lone piece is the case in which all is shared.

`TaskWalk` follows the context from the task's method through every helper and chained stage, with each call's own arguments. A value that is made once, and reaches every way to a lambda, is steady. A recursion is entered again until its arguments repeat.
That needs other classes, so it runs on the node, once for each task as the build loads. The weaver no longer decides what is lone.

Three limits keep it from giving a wrong result where the task was stuck before.

- A build could give a helper's only piece something else to do. So the mark holds a hash of the code that makes a steady value, and either that or the value must match.
- A steady list may be read by an index, or be refilled for each turn. So collections and records count unless there is only one piece, and a text counts beside an `int` that varies.
- An override could call a helper that the walk saw only once. Then no text or number is freed.

| option | why not |
| --- | --- |
| Do work again whose mark differs, and let the later calls judge | It neither strands nor mishears. But a finished charge would be made again days later, and a loop in a new order would give one item the key that another had used. |
| Hash a text's words without order | It frees text from a `Map.of`, but takes `from=a&to=b` for `from=b&to=a`. |
| Read objects only to choose among the pieces of one step | A loop that awaits each piece has one in its first step. |
| Walk the stack at each piece | A chained stage has lost its callers, and each piece would pay. |
| Read all of an object's fields | A loop over endpoints that count their uses would be stranded. Final fields say which one it is. |

A wrapper's fields are closed, and each of its methods calls what it hides. `CollectionWrappers` gets at that through a serializing stream, which writes nothing of it.

An edit that moves code out of a lone piece, to where its values are made, changes both code and values. The two together do the same operations as before, and the mark holds a hash of those.

## Where the marks are made

The compiler's weaver wrapped work only where it knew the result's type, and saw no library. Sites are now found in the class file alone, by code that the compiler and the node's loader share.
A lambda is not wrapped. Its class is noted, so a `Supplier` that a helper does as work has a site too, and counts as a captured value with code of its own.

## Sleeps

A sleep's length was to propose its number, so that sleeps from a shuffled set would find their places. But a build may change lengths, and then two sleeps could swap numbers where their order had been right. They still go by order, and the calls after them judge.

## What the seeds found

`WorkMarksTest` compiles fifty drawn tasks at once, since a compilation costs more than their runs. Its first batches found work that [was told a read's answer](bugs/N5-a-read-passes-for-work.md), which no mark could have stopped.
