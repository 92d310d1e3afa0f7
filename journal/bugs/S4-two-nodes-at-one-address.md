# S4. A node that was replaced at its address while it still ran made two majorities

**Showed** A was cut off and taken for dead, and a new node took its address. Old A then reached B, while new A was with C. Both sides confirmed, one `[1, 2]` and the other `[1, 3]`.

**Cause** A member was its address alone. Admitting the new node took nothing away from the old one.

**Fix** Each replica numbers itself, and stamps its messages (`Occupants`). A member heeds only the highest number that it has heard at an address, and acknowledges nothing more to a lower one. The guard already has a new replica heard by both others, so that shuts the old one out. One that hears of a higher number at its own address takes a higher one still, and passes the guard anew, so no clock is trusted: the simulator now steps it at each start. Two live nodes at one address can thus depose each other again and again, but never both count. The log says to stop one. A number is not the disk's id, since a cloned machine has the same disk.

The numbers are only in memory, and a member that restarts learns them again from the others' answers. They are forgotten if both others restart at once; it then takes each reaching a different A, and their parting before one has told the other. They also do not bind a member that was declared gone.

**Test** `TwoNodesOneAddressTest`, the case that showed it, fails without the fix and passes with it. It now also restarts B beside the old A. Its network is a stub. The seeds never run two nodes at one address.
`TwoNodesOneAddressTest.theTwoDoNotBothCountAfterTheOtherMembersRestartTogether` is expected to fail. It shows that both sides still confirm if both others restart while the new A is cut off.

**Cost** 17 bytes and one lookup a message between replicas, not measured. The stamp follows the message, so an older node overlooks it, and is not protected.

**Attacked** By reading: clocks that go back, late messages of an earlier life, and older nodes, which send no stamp and so are never sent the new kind of message. Nothing was found beyond the gaps above.
