# K10707. A lazy reminder slept on once its actor was shared

**Fixed.**

**Found by** A test of the deploy and repair tools from outside.

**Showed** After a deploy had made their type multi-instance, 5 of 5 clans showed no reset in the tentative and confirmed views.

**Cause** The stored header had no alarm, and nothing set one.

**Fix** A multi-instance actor that is loaded with a deferred reminder fires what is due, and sets its alarm (`ActorEffects.loaded`). Its first copy loads it.

**Test** `DeferredAtSharedActorTest`.
