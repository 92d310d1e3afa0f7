# X12001. A lobby of cheap updates collapsed, since its gateways never held back

**Fixed.** It was a part of [X10402](X10402-an-overloaded-lobby-serves-nothing.md) that its fix had left.

**Found by** [the lobby from 54,000 sockets](../limits-at-scale.md), on separate machines.

**Showed** From 110,000 updates a second the copy's loop was full. It was then sent 235,000 attempts a second, refused 183,000 and accepted 30,000, for as long as the load lasted. Half a million tentative answers had no verdict when time was up.

**Cause** A loop holds 32 MiB of unanswered calls, which is half a second of such updates. So it refused for memory before any call had waited the 750 ms at which a copy begins to shed.
A gateway bounded a method only for the refusals of shedding, and passed on every call and every retry. All tests of overload had used updates of 50 µs or more, whose line is late before it is large.

**Fix** Every refusal that says only that the host is behind closes a gateway's window (`LackOfTime`): for calls in hand, for the sequencer's backlog, and for the store's. A copy also begins to shed once its line has filled that memory, so that its neighbours get some again.

**Cost** While a copy's journal is full, its gateways refuse repeats of accepted updates too, but for 50 probes a second.

**Test** `HotActorOverloadTest.alsoWhereTheLineFillsTheMemoryForCallsBeforeAnyIsLate`. Without the fix, its host is sent five attempts for each that it serves.
