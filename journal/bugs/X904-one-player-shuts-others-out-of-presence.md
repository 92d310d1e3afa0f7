# X904. One player kept all others of his region out of an actor's presence and events

**Fixed.**

**Found by** A test of limits and tokens from outside.

**Showed** One socket watched `talk(n)` for 256 values of n. A newcomer's `attend` and `talk(RECENT)` were refused.

**Cause** An actor's 256 questions went to whoever came first. So did its 512 KiB for leases, which a few large arguments could fill.

**Fix** A watch tells its host for which player it is, and whether for others too. When there is no room, `QuestionShares` ends the latest unshared question of the player who has most, if that is over 8. Once half of the room for leases is taken, a player who has 4 KiB of them gets no more.
A bound where the player enters would not do, since he can enter at every loop of every node.

**Cost** A watch's renewal carries a subject, in wire format 7.

**Test** `PresenceTest#heWhoWatchesMostGivesWayButNotInWhatOthersWatchToo` and `#norCanHeFillTheActorWithLargeArguments`.
