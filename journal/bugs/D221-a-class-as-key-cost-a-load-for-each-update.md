# D221. A map whose keys are of a class cost its actor a save and a load for every update

**Showed** An actor held a map with 5,000 positions as keys, of a class that has `equals`. The last release confirmed 1,483 updates a second, and this one 221. No update touched the map.

**Found by** a review of [D202](D202-a-collection-differed-until-it-was-loaded.md), on real processes.

**Cause** Such a key can be changed in place, and the map then loses track of it until it is loaded. The check between two updates did not look, and always loaded.

**Fix** It looks each key up, or in a sorted collection compares it with the one before, and loads only if one is out of place. That runs the application's code, so the check is now under the watchdog.
The actor then confirmed 1,029 updates a second.

**Test** `CollectionCheckTest#afterAnUpdate`, whose rows say when the actor is kept. One of them used to demand the load. `BatchingPropertyTest` catches the planted bug `D221-moved-key-not-noticed`.

**Cost** Two lookups for each such key, between two updates of a batch. So that actor is still about a third slower than it was.
