# E22. Stops in watches and interceptors earned no ban

**Showed** 100 poisoned watches that differed in one argument cost 100 stops. A call on which an interceptor spins was stopped 803 times in 20 s, and bystanders waited up to 512 ms. Nobody was banned.

**Cause** A watch's caller is named by the digest of its arguments, and a stopped interceptor was not reported to the quarantine.

**Fix** `EntryBans` counts both on the loop where the player enters, which knows him and may have no host. After three, his calls and watches of that method are declined before the interceptors run.

**Test** `AftermathTest#aPlayerWhoVariesAPoisonedWatchIsBanned` failed before, and `#soIsOneOnWhoseCallsAnInterceptorIsStopped` is new. The first case, on a real node, now passes.

**Cost** Such a ban holds on one loop for ten minutes, so a player has three stops on each. It is logged, but not listed, and an operator cannot release it.

**Attacked** By reading both doors. A stop is known by the words of its rejection, so a query that rejects with those very words bans its own watcher, and nobody else.

**Found by** The reviewers of `675720e5`.

**Test of what is left** `AftermathTest#andAnOperatorSeesThatBan` is expected to fail.
