# X11703. Refusals of some calls shut out the other callers of that method

**Fixed.** It came with the fix of [X10402](X10402-an-overloaded-lobby-serves-nothing.md), and was in no release.

**Found by** a test of the changed overload rules from outside.

**Showed** An auction's reminders were full, on a node that was nearly idle. Half of 400 bids a second asked for a reminder. Of the 2,000 that asked for none, 1,673 were refused because "the actor has too many letters and reminders waiting".

**Cause** A gateway counted every refusal of the cause `OVERLOADED` towards the method's window, also those that depend on the call. A refused call took room and gave none back, so the window shrank to its 50 probes a second.

**Fix** Only the refusals of `LackOfTime` close a window or keep it closed. A call that ends with another refusal of that cause gives its room back (`ActorWindows`).

**Cost** Refusals for memory closed no window either, which was [X12001](X12001-cheap-updates-closed-no-window.md).

**Test** `RefusalsAtAGatewayTest`.
