# E13. One player has a method banned for good through others' calls

**Shows** A player gives 16 actors a state on which `earn` is stopped, and 16 honest players each send one of them gold. An hour later, every player is still
refused `earn` on every actor.

**Cause** `OffenceLog` blames the caller even if the state is at fault, and widens 16 such stops to the whole type. No ban ends by itself.

**Fix** Not tried yet. Let bans lapse after ten minutes, and raise an alert in place of the ban on a whole type.

**Test** `AftermathTest#aPlayerWhoIsGivenGoldCannotHaveItsGiversBanned` is expected to fail.
