# E22. Stops in watches and interceptors earn no ban

**Shows** 100 poisoned watches that differ in one argument cost 100 stops. A call on which an interceptor spins was stopped 803 times in 20 s, and bystanders
waited up to 512 ms. Nobody was banned.

**Cause** A watch's caller is named by the digest of its arguments, and a stopped interceptor is not reported to the quarantine.

**Fix** Not tried yet. Count both where the player enters, for he is known there, and test his ban before the interceptors run.

**Test** `AftermathTest#aPlayerWhoVariesAPoisonedWatchIsBanned` is expected to fail. `./tern bugs E22` shows it with real processes.
