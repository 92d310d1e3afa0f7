# K16. An attempt that was held up for over 20 minutes is applied again

**Mended in part.** For what is left of plain HTTP, no fix is possible.

**Showed** A keyed update is confirmed. Another attempt of it arrives 40 minutes later, as from a proxy or a suspended machine, and is applied too.

**Cause** Its outcome has been forgotten by then, and nothing in an attempt shows its age.

**Fix** A Java client, and a node that calls for others, went by a steady clock, which stops while its machine is suspended. It now sends no attempt of a write that is over four minutes old by the wall clock either, as the TypeScript client already did.
A node whose wall clock leaps a minute ahead takes that for a suspension, and for two seconds refuses the tasks and single-instance updates that may have lain in its sockets.
It turns multi-instance updates away for half a second, with a cause for which a caller that is still there sends them again, in order. An old attempt has no such caller.
Both spans are counted in rounds of 50 ms, between which the loop reads its sockets, so a node that wakes slowly drains them all the same.
A write that the host had admitted before the suspension is checked again before it is forwarded or run (`CallAttempt.stillWanted`).
An attempt that is held within a connection was safe already, since nodes close one that is silent for minutes.

A machine that was suspended with both its clocks finds its connections closed. So each welcome now tells the time, by a clock that is never set, and the loop that dialled compares it with the last that it heard (`PeerClocks`).
If over a minute has passed that neither of its own clocks saw, that counts as a leap of its wall clock, before anything is sent. This holds for a Java client too.
What was queued for a connection before either kind of leap is dropped. It used to be sent.

Two seconds for multi-instance updates too broke promise 5 in 14 of 2,000 seeds, whose clocks had only been set.

**Left** A request that a proxy stores and sends later on a new connection has the same bytes as a first use of its key, which must be applied. Only a record of the key tells them apart.
A store of any finite size must give up some such record, and a request can be held until it has. To keep keys longer moves the limit, and does not remove it.
The other way is to refuse all requests that bear no date, which is every plain HTTP call. So no fix is left to try for a proxy.

A suspension of both clocks goes unseen by a loop that had never reached a peer, or if the peer's machine was suspended too.
And a region's only host takes a multi-instance update as it wakes, before it has reached anyone, as promise 5 demands. Where there are others, one has taken its shard, and it can commit nothing.
The only host could withdraw its journal once it learns. That was not built: it cannot tell which of those updates the sequencer has had already.

**Test** `SuspendedCallerTest` and `SuspendedNodeTest`, which has a case for each kind of actor, fail without the fix. So do its `#evenIfItIsSlowToReadItsSockets` and `#norDoesItPassOnOrRunAnUpdateThatItHadAlreadyAdmitted`, in each of which an update was applied twice.
`PeerClocksTest` covers the comparison and the dropped queue, on real sockets. `SuspendedNodeTest#norIfOnlyTheClockOfAPeerShowsIt` and `SuspendedCallerTest#norDoesOneThatLearnsOfItFromAPeer` cover what follows from it. No machine was really suspended for these.
`SuspendedNodeTest#norDoesTheOnlyHost*` is expected to fail.
`RepeatedKeyTest#anAttemptThatWasHeldUpForLongIsNotAppliedAgain` is too:
it does what `RetentionTest#anIdempotencyKeyHoldsForFifteenMinutes*` does, and wants the opposite answer.

**Cost** A write that is open while its caller's wall clock is set ahead by over four minutes is not retried, and may end in doubt. A node whose clock is set ahead by over a minute refuses tasks and single-instance updates for two seconds. It delays multi-instance updates by half a second, or refuses them for that long if they come to it over HTTP or a WebSocket.
A node that starts with its clock over a minute ahead has the same effect, once, on each loop that connects to it. So may one suspension, once for each node that is reached after it. A welcome has eight more bytes, in wire format 5.
A busy loop takes longer over its rounds. Each single-instance call reads the wall clock once more.

**Attacked** The argument holds for a proxy. It did not for a node that wakes with its wall clock right, since to refuse for a moment is harmless even if the clock was only set. A test showed such a node passing an old update on, and that was mended as far as promise 5 allows.
A developer then showed, in the simulator, that a slow node outlasted the half second, and that a call already admitted was not checked. Both are mended.

**Attacked on real processes** Under 9,726 keyed updates and tasks, the wall clocks of two regions' nodes were set ahead by minutes, four times, and one node was paused for 63 s. No call that was refused had been applied, and after their repeats all were applied once.
No call that was sent more than 2 s after the node woke was refused. No machine was really suspended, and no attempt was held until its outcome had been forgotten.

**Attacked again** The comparison of clocks was attacked by reading, which found only the needless refusals that are listed as its cost. On real processes, two regions were cut apart for 70 s with their clocks right. Neither node logged a suspension, and all 6,000 updates of the backlog were confirmed once; no suspension was staged.

**Found by** The reviewers of `675720e5`, among the limits that its documents admitted.
