# C1001. The feed dropped a new field for good

**Fixed.**

**Found by** A test of the clients and connectors from outside.

**Showed** While a build that adds `gems` was rolled out, the feed through an old node gave players without their gems, and with no error. The cursor moved on, so the consumer never got them.

**Cause** `StateJson` printed a state by the node's own classes, and passed over the fields that they lack. A new constant or variant, a wide number or a migration gave an `error` in place of the state, which was not sent again either. `get` and `export` did the same.

**Fix** Each state is first walked to see whether the node's build knows all of it. If not, it is printed by the recorded shape of the latest build, under this build's names where it has any. If the node's record lacks that too, the request is refused and no cursor moves. So it is if a new map holds a null key, until the node has that build.

To refuse whenever the node's build is older was simpler, but would have stopped the feed for good after going back a build. It costs one more pass over each state's bytes.

**Test** `StateJsonTest.anOldNodeShowsAllThatALaterBuildStoredOrNothing`.
