# M32. A view left out the tentative updates that its host could not run

**Fixed.** No view leaves out an update. A node without the update's code can compute no right one, so its refusal below cannot be avoided.

**Showed** (a) In an upgrade, a node of the older build took over a journal that held an update of a new method. Its view had the updates before and after that one, and not it.
(b) An `@OnLoad` that threw once made a view of the bare prefix, without any of the three updates that waited.

**Cause** A rebase took no notice of what an update came to. And if its prefix could not be loaded it became the view as it was, on the assumption that every later load would fail too.

**Fix** A rebase halts at a prefix that cannot be loaded, and at an update whose method or arguments the build lacks. There is then no tentative view, and calls are refused with that reason.
It is tried again when the prefix grows, and after a rest of at least a second.
A load can also fail within an undo, or in the search for an update that cannot be saved. The next load then succeeded, and the view went on without an update. Such a view now counts as spoiled, as after a stop, and the undo starts over.

**Test** `UnfitViewTest#aSuccessorWhose*` and `#aPrefixThatFails*`. Both failed before. An argument with a newer field takes the same path, and has no case of its own.
`#norIsOneThatFailsToLoadWithinAnUndo` and `#norOneThatFailsToLoadWhileAnUnsavableUpdateIsLeftOut` failed before the last part of the fix, and pass.

**Cost** While an older node holds such a journal, that actor's tentative view and updates are refused in that region, until the update has its verdict or the node is upgraded. The `confirmed` view is served.
They are also refused for as long as a load keeps failing within an undo, with the reason that is given for a stopped run. The log has the true one.

**Attacked** Both parts, only by reading, which found nothing.

**Found by** A reviewer who was trying to break a neighbouring fix.
