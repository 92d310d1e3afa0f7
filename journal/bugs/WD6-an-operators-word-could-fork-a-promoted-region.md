# WD6. `tern vouch --not-lost` could fork a promoted region

**Fixed.**

**Found by** A reading of Tern's defaults and documents.

**Showed** An old site that started again behind a cut had not heard of its promotion. Its runbook asked only whether anybody had run `tern lose`, and the word then let it confirm beside its successor.

**Cause** The word ends the very wait that keeps an old site from confirming.

**Fix** Without the directory, the host makes an empty commit, and takes the word only once the standby or the spare holds that. A promotion seals both, and powers the site off afterwards.
So a process whose commit was taken either is no old site, or has yet to be powered off.

The first fix refused the word at any region with a standby. Once they were on by default, that left no way on for a region that restarted while one other was away, since the directory then waits too.
A second word, that nobody has run `tern promote`, was not added: a wrong one forks actors. So a region that restarts while it reaches neither holder confirms nothing until it does.

**Test** `StandbyIT` has the word refused behind a cut. `EmptyDisksIT#aDirectoryThatWaitsForACutOffRegionSaysSoWhileTheRegionsServe` has it taken.

**Since then** `tern vouch` [has been removed](../remedies.md).
