# D4. After an undo, an update's letters were of its first run and its state of its second

**Showed** An update paid the first debt in a `HashMap`, and another call in the same commit was rejected. One player was paid twice, and another never.

**Cause** An undo decodes the checkpoint and runs the good updates again, and a decoded map has another order. Only their results were compared.
Letters, the answers of queries in between, and the rejection itself all came from the run that was thrown away.

**Fix** All that an owner tells now holds for the run that is saved. Effects are compared along with results, and if they differ the pass starts again, saving after each update.
A query takes a checkpoint first, so no undo goes back past it. A rejected update that followed good ones is decided again on the state that is kept.
A pass that must start again runs nothing more, or a state that cannot be saved would make each later rejection repeat all before it (`QuietChangeOfMeaningTest`).

**Test** `RedoKeepsOldLettersTest`, with a case for each of the three. Each failed without its part of the fix.

**Cost** A query that follows an update within one commit costs an encoding of the state. A rejected update that follows a good one runs twice.

**Attacked** By reading: second rejections, first updates, deletions, letters and the sequencer's second ordering. Nothing was found.

**Found by** The reviewers of `675720e5`.
