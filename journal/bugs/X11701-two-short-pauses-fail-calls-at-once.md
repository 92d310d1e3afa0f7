# X11701. The second of two short pauses fails calls at once

**Fixed.** It came with the fix of [X10402](X10402-an-overloaded-lobby-serves-nothing.md), and was in no release.

**Found by** a test of the changed overload rules from outside.

**Showed** An idle node paused twice for 1.2 s, 6 s apart. The calls of all 20 players got through the first pause. In the second they all failed as refused, with no retry.

**Cause** Retries are free for 2 s from an overload's first refusal, and only 10 s with no refusal ended an overload. So two refusals 2 to 10 s apart passed for one long overload, though calls were answered between them.

**Fix** Once a call has been answered, 3 s with no refusal end an overload. That is longer than a node holds back the refusal of a retry, which is 1.5 s. The rule is the same in `SocketRetries`, `budget.ts` and `RetryBudget.cs`.

**Cost** Pauses whose refusals are under 3 s apart still count as one overload. A player who calls less often than every 3 s gets free retries again after each answer.

**Test** `SocketRetriesTest`, and "a second pause is ridden out like the first" in `budget.test.ts` and `BudgetTests.cs`.
