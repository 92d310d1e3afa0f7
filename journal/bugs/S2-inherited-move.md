# S2. One emptied disk lost a confirmed entry, if a new leader had inherited a move

**Showed** A leader logged the first step of a move, restarted and was elected again. The two that never saw that step elected one of themselves and confirmed an entry. One of them came back empty, was admitted without hearing from the other, and the group went on without the entry.

**Cause** `LeaderOperations.roster` knew the former members only of a change that this leader had begun. In an inherited one, its standing named only the new members, and the guard believes the best log.

**Fix** Until it serves, a leader takes the former members from its log. Once it serves, the first step is committed, and the former members alone can elect nobody.

**Test** `InheritedMoveTest`, the case that showed it, fails without the fix and passes with it.

**Cost** None.

**Attacked** By reading: a leader that inherits either step of a move, and the members that its barriers use once it serves. Nothing was found.

**Found by** The reviewers of `675720e5`.
