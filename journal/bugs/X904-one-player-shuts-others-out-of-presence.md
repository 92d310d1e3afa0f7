# X904. One player keeps all others of his region out of an actor's presence and events

**Open.** No fix has been tried.

**Found by** A test of limits and tokens from outside. The cause is from reading.

**Class** one player spoils it for others. **Close to the known KN14** ("a player can fill watch budgets"). What is new is that presence and events cannot use the guard that protects other watches, since they always have arguments.

**Promise** security.md, "One client's share": when there is no room, "the client that holds most pays".

**Takes** the cookbook's Tavern, with `OwnNameOnly`. One socket watches `talk(n)` for 256 values of n, within its rate.

**Expected** others can attend. **Got** a newcomer's `attend` and `talk(RECENT)` are refused, and `joined` never runs. Those already present stay. A player of another region can still attend.

**Cause** runtime/core/.../watch/StandingQueries.java (`crowded`): 256 questions for an actor, first come first served, with no share for a subject.

**Test** `./tern bugs X904` is expected to fail.
