# X11704. A copy that restarts with a gap in its keys serves no tentative call in the cut

**Open.**

**Found by** a test of the changed views from outside.

**Showed** From 12 to 27 s after a copy's graceful restart, all 30 tentative reads and updates with no key were refused: "this region has yet to be told which idempotency keys the actor has had". By reading, the refusals last until the cut heals. It takes an actor with over 8 MiB of verdicts, and a chosen key in the copy's journal. A cut heals, and the sequencer's region falls silent again before the missing keys are fetched. Then the copy is loaded anew. It is a regression: the last release passes.

**Cause** By reading, the state with the gap replaces the saved prefix. `Rebase` halts with `KEY_IN_DOUBT`, and `TentativeView` counts on the old view, which was only in memory.

**Left to try** No fix was tried. Keep the older prefix saved until the gap is filled, or until the new prefix has every chosen key of the journal.

**Test** `./tern bugs X11704` is expected to fail.
