# X10402. An overloaded lobby served nothing, long after the surge

**Fixed** on one machine: the lobby serves through the surge, and is well at once after it. It serves [61 to 79% of its capacity](../overload.md#measured), where the aim is 80%. The lobby from sockets at 150,000 updates a second (N13), which this repeats, has not been run again.

**Found by** A test of the system's limits from outside, after [that run](../full-gateways.md#half-a-million-again) had collapsed.

**Showed** Three nodes of one core took 3,500 updates a second from 3,000 sockets. The load was tripled for 20 s. The lobby fell to nothing, its host was dropped, and a minute later it was still not well.

**Cause** Five things fed each other.

1. A copy held what it could not run in a line that the host's admission did not see. Calls ran there as their time ended, and so were left in doubt.
2. A gateway passed on all that came, and a host ran calls that their callers had given up.
3. The TypeScript and C# clients retried every refusal for 10 s. 10,500 calls a second became 70,000 attempts.
4. A gateway that fell behind under those let calls in, only to give them up in doubt.
5. The repeat of a call in doubt reads the store. Nothing bounded those reads, and all that waited for one ran in one turn.

**Fix** [Each step now refuses what it cannot finish](../overload.md#sockets-at-a-hot-actor), a call bears its deadline, and a socket's retries have a budget that the node keeps too.

**Cost** Five bytes for a call or a run. In an overload of over 2 s, most refused calls fail at once, where they were retried until their timeout. The released C# client reports such a call as in doubt.

**Test** `HotActorOverloadTest`, `CallDeadlineTest`, `LateCallsTest`, `LoadShedderTest`, `ManyVerdictsTest`, and the clients' `budget.test.ts` and `BudgetTests`. The planted bugs are `X10402-…`.
