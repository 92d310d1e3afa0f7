# S72. Two hosts that had slept through a handover vouched for each other

**Showed** Two hosts of three were paused. The third went on alone with the database, and handed an actor east. It died, the store went back, and the east was cut off. The two woke, and confirmed an update of the old actor.

**Cause** After a pause, a host's word counted again once it had heard most of the witnesses. But a region does not need most of its hosts to serve. By reading, a message that had waited in a buffer also counted as a sign of life.

**Fix** A host that has been paused calls the roll (`RestartCheck`). Every node that was a member must answer that very question, in the same run, and be a member again. The word of a host that stayed awake still does instead, if it is such an answer.

**Test** `UnheardWitnessTest.norDoTwoThatSleptThroughItVouchForEachOther`, which failed without it.

**Cost** If all the hosts that are left were paused or out of touch, and any node has died meanwhile, the region counts as restarted. `Trust` has two more fields.

**Attacked** By reading: old answers, a second lapse during a roll call, and each order of messages and timers on waking. The last found [S81](S81-a-sleeper-called-the-wrong-roll.md), which is mended.

**Found by** A reviewer who was trying to break the fix of [S43](S43-the-witness-is-not-heard.md).
