# E53. A paused host made a pardoned ban last for ever

**Showed** In the simulator, a node [condemned a run](T1-a-blocked-letter-ends-every-node.md) and pardoned it, while another host was paused for 6 s. The method of that actor stayed banned.

**Cause** Every host reports a condemnation, but only the keeper heeded a pardon, which is said for five seconds. Those repeats could also lift the ban of a later run that was really stuck; that was found by reading.

**Fix** A host that has yet to report a condemnation drops it at a pardon, and passes the pardon on. A node stops repeating a pardon once it has the method stuck again.

**Test** `PardonTest#aHostThatWasPausedMeanwhileDoesNotBringTheBanBack` failed without the fix. `StuckRunsTest#aPardonIsNotRepeatedOnceTheMethodIsStuckAgain` was written with its fix.

**Cost** None. A pardon could still be [lost](E54-a-lost-pardon-leaves-a-ban.md).

**Attacked** By reading only, which found nothing.

**Found by** A reviewer who was trying to break the fix of [T1](T1-a-blocked-letter-ends-every-node.md).
