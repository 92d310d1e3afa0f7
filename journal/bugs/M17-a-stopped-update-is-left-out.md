# M17. An update that was stopped once is accepted, and left out of the view

**Shows** In a cut-off region, one run of update 1 is stopped, as on a busy machine. It gets a receipt, but the view has only updates 0 and 2. The sequencer may
yet confirm it before 2 (promise 3).

**Cause** The copy journals the stop as an objection, and never runs that position again.

**Fix** Not tried yet. Refuse that attempt, and journal nothing.

**Test** `ExceptionsAtCopiesTest#anUpdateThatWasStoppedOnceIsEitherRefusedOrInTheView` is expected to fail.
