# K16. An attempt that was held up for over 20 minutes is applied again

**Mended in part.** For what is left of plain HTTP, no fix is possible.

**Showed** A keyed update is confirmed. Another attempt of it arrives 40 minutes later, as from a proxy or a suspended machine, and is applied too.

**Cause** Its outcome has been forgotten by then, and nothing in an attempt shows its age.

**Fix** A Java client, and a node that calls for others, went by a steady clock, which stops while its machine is suspended. It now sends no attempt of a write that is over four minutes old by the wall clock either, as the TypeScript client already did.
A node whose wall clock leaps a minute ahead takes that for a suspension, and for two seconds refuses the tasks and single-instance updates that may have lain in its sockets.
It turns multi-instance updates away for half a second, with a cause for which a caller that is still there sends them again, in order. An old attempt has no such caller.
An attempt that is held within a connection was safe already, since nodes close one that is silent for minutes.

What is left is a request that a proxy stores and sends later on a new connection, or that lies in a node whose machine is suspended with both its clocks. Such a request has the same bytes as a first use of that key,
which must be applied. So a node can tell them apart only by keeping every key for ever, or by refusing all requests that bear no date, which is every plain HTTP call. Both break the interface, which keeps a key for 15 minutes and asks for no date.
Two seconds for multi-instance updates too broke promise 5 in 14 of 2,000 seeds, whose clocks had only been set. So one that a woken node takes over half a second to read can still be applied again.
A call that a host had already admitted, and had yet to forward, is not checked again when it wakes.

**Test** `SuspendedCallerTest` and `SuspendedNodeTest`, which has a case for each kind of actor, fail without the fix. `RepeatedKeyTest#anAttemptThatWasHeldUpForLongIsNotAppliedAgain` is expected to fail:
it does what `RetentionTest#anIdempotencyKeyHoldsForFifteenMinutes*` does, and wants the opposite answer.

**Cost** A write that is open while its caller's wall clock is set ahead by over four minutes is not retried, and may end in doubt. A node whose clock is set ahead by over a minute refuses tasks and single-instance updates for two seconds. It delays multi-instance updates by half a second, or refuses them for that long if they come to it over HTTP or a WebSocket.

**Attacked** The argument holds for a proxy. It did not for a node that wakes with its wall clock right, since to refuse for a moment is harmless even if the clock was only set. A test showed such a node passing an old update on, and that was mended as far as promise 5 allows.
The half second for multi-instance updates was attacked only by reading, which found nothing more.
