# S4. A node that was replaced at its address while it still ran made two majorities

**Showed** A was cut off and taken for dead, and a new node took its address. Old A then reached B, while new A was with C. Both sides confirmed, one `[1, 2]` and the other `[1, 3]`.

**Cause** A member was its address alone. Admitting the new node took nothing away from the old one.

**Fix** Each replica numbers itself, and stamps its messages (`ReplicaIncarnations`). A member heeds only the highest number that it has heard at an address, and acknowledges nothing more to a lower one. The guard already has a new replica heard by both others, so that shuts the old one out. One that hears of a higher number at its own address takes a higher one still, and passes the guard anew, so no clock is trusted: the simulator now steps it at each start. Two live nodes at one address can thus depose each other again and again, but never both count. The log says to stop one. A number is not the disk's id, since a cloned machine has the same disk.

The numbers are only in memory, since a disk may be old. So restarts forgot them, and both sides still confirmed if both others restarted, or if one restarted between two answers to the new A. Two rules end that.

- **The guard always takes two rounds, and the same replicas must answer both.** So all had heard the new number, and ran, at one moment; one that restarts later learns it from the other. The second round's questions carry the numbers that the first brought, so two members that restart together, and reach different As, tell each other before either takes part.
- **Each message names the replicas on whose answers its sender was admitted.** A member that has dealt with one A, and hears from another which it had no part in admitting, takes a new number and passes the guard anew. That needs the third member, which then shuts the old A out, and whose log sets the mark.

The numbers do not bind a member that was declared gone, which must be stopped first.

**Test** `TwoNodesOneAddressTest`. Its first case fails without the numbers, and `theTwoDoNotBothCountAfterTheOtherMembersRestartTogether` and `theAnswerOfAMemberThatHasSinceRestarted…` fail without the two rules.
The former also asked that the new A serve with one member, while the old A and the other had heard nothing; that is the fork. It now asks that their side serves, that the other does not, and that all is kept once the old A is stopped.
The network is a stub. The seeds run both rules, but never two nodes at one address.

**Cost** About 42 bytes and three lookups a message between replicas, not measured. One more round trip before a replica rejoins a led group. A member that missed another's return, because it was declared gone or the group had four members, reopens once. Wire format 5.

**Attacked** By reading: restarts of both others in each order, a closed replica's answers, newcomers, and groups of four in mid-move. No fork was found, and no way for a plain restart to make members reopen each other in turn.
A former member that has not heard of its removal can reopen once when another returns, and then logs that an address was taken, though none was.
The new test watched the side that must not confirm for 10 s, where the old one watched for 60, and the guard's wait for old votes alone takes 15. It watches for 60 again, and passes.

**Found by** The reviewers of `675720e5`.
