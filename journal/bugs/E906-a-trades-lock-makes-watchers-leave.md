# E906. When a trade's lock ends, watchers who never left get `left` and `joined`

**Open.** No fix has been tried.

**Found by** A test of a studio's own code from outside. The cause is from reading.

**Class** wrong answer.

**Promise** docs/watching.md, "`left` runs 7 to 12 s after the last such watch, in any region, is closed or cut off."

**Takes** one cut of 15 s between a vote and its decision. The watcher and the actor are in the same region.

**Expected** `[ana came]`. **Got** `[ana came, ana left, ana came]`. A game that forfeits on `left` does so for everyone present.

**Cause** no report is admitted during a hold (`core/effects/ActorEffects.java`), and afterwards the overdue leases fire before the reports that wait.

**Test** `./tern bugs E906` is expected to fail.
