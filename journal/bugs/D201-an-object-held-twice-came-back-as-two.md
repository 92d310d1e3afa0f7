# D201. An object that was held twice came back as two

**Showed** One update put a sword into a bag and a hand, and the next sharpened it through the hand. The bag's sword was sharper if the two shared a batch, and otherwise not.

**Found by** a trial of the release, on real processes.

**Cause** A state was saved as a tree.

**Fix** A save lists the places that hold one object, and a load gives them one again. See [the design](../objects-held-twice.md).

**Test** `SharedObjectsTest`, and `BatchingPropertyTest#sharedObjectsBehaveAsInAnActorThatIsNeverSaved`. Both fail with the planted bug `state-shared-object-comes-back-as-two`.

**Cost** A program that stored one object in two places, and counted on the load to part them, must now copy it. What was stored before stays parted.
An update is rejected if loading would undo the sharing: where a record's constructor copies a collection that is also held elsewhere, or two final fields hold one.
A build that lacks one of the sharing fields runs no update on that actor.
