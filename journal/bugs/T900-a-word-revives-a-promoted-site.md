# T900. An operator's word revives a site that has been promoted

**Showed** By reading. `tern vouch --not-lost` at a cut-off old site would have had it confirm beside its successor. No release had standbys.

**Cause** The wait after a cold start is all that stops an old site. The flag says only that nobody has run `tern lose`, which is true after a promotion too.

**Fix** A site whose topology or log shows a standby takes the word only once the directory has answered. So such a region stays down if it restarts while it is cut off, until it is reached or promoted.

**Test** `StandbyIT`.

**Since then** `tern vouch` [has been removed](../remedies.md).
