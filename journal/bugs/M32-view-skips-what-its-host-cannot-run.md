# M32. A view left out the tentative updates that its host could not run

**Showed** (a) In an upgrade, a node of the older build took over a journal that held an update of a new method. Its view had the updates before and after that one, and not it.
(b) An `@OnLoad` that threw once made a view of the bare prefix, without any of the three updates that waited.

**Cause** A rebase took no notice of what an update came to. And if its prefix could not be loaded it became the view as it was, on the assumption that every later load would fail too.

**Fix** A rebase halts at a prefix that cannot be loaded, and at an update whose method or arguments the build lacks. There is then no tentative view, and calls are refused with that reason.
It is tried again when the prefix grows, and after a rest of at least a second.

**Test** `UnfitViewTest#aSuccessorWhose*` and `#aPrefixThatFails*`. Both failed before. An argument with a newer field takes the same path, and has no case of its own.
An `@OnLoad` that throws only now and then can still cost a view an update, if it throws within an undo.
`UnfitViewTest#norIsOneThatFailsToLoadWithinAnUndo` shows what is left, and is expected to fail: the view has three lines of four.

**Cost** While an older node holds such a journal, that actor's tentative view and updates are refused in that region, until the update has its verdict or the node is upgraded. The `confirmed` view is served.

**Attacked** Only by reading the change, which found nothing.
