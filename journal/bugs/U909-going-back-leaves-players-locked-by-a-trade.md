# U909. Going back to the last build leaves players locked by a trade, until a new build is deployed

**Open.** No fix has been tried.

**Found by** A test of deploys from outside. The cause is from reading.

**Class** hang; a confirmed trade stays half applied meanwhile (by reading).

**Promise** docs/operating/upgrades.md, going back is admitted to a build that lacks later types, and only "Actors of such types, and letters and reminders for such updates, wait"; docs/trades.md, voters "are free as soon as its shard has a host again", and only a partition locks them for long.

**Takes** plain use, no fault. Today's build adds a `Market` that trades with `Player`s, and is first in the trade, as trades.md advises. The studio goes back with `tern upgrade` while people are buying.

**Expected** the market waits, and the players go on. **Got** 17 and 16 of 24 players refuse every call, 45 s after the rollout, with all nodes ready: "the actor is locked by a trade until it hears from 23536b91/p0". By reading it never ends. `tern upgrade` had said "Its data is kept, unused", and `tern status` names no locked actor.

**Cause** a stopping node hands over with trades open. A build that lacks the first actor's type neither pursues its decisions (`core/effects/ActorEffects.java`), nor answers a voter's inquiry (`core/Catalog.java` says `Invalid`), though neither needs its code. `core/trade/TradeParticipant.java` waits on. Not KN18: nothing is cut.

**Test** `./tern bugs U909` is expected to fail.
