# C1004. A result that was no longer kept was given as null

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** A game opened 100 chests with results of 200 KB, and lost its connection before the answers. An actor keeps 8 MiB of results. For the rest, the TypeScript and C# clients returned null, which for an `Optional` reads as an empty chest.

**Cause** In JSON, a result that was dropped and one that is null looked the same.

**Fix** Such an answer has `"resultDropped": true`, unless the method is `void`. C# then throws `UnreadableResultException`, as it did for value types. TypeScript throws `ResultDropped`, and from a verdict or a first answer only when its `result` is read.
The `result` stays in the JSON, so that programs which require the field go on working.

**Test** `HttpServerTest#aResultThatIsNoLongerKeptIsToldFromNull`, `AResultThatIsNoLongerKeptIsNotGivenAsNull` in C#, and its like in `scripted.test.ts`.
