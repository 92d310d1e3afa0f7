# M5. Two players could lock every new Java client out of a shared actor

**Showed.** In the simulator, 14 minutes of tracks with made-up client numbers used up a lobby's 100,000 accounts.

**Cause.** Any number opened an account, and a client picks its own.

**Fix.** A track of a floor opens no account. A subject that is not a `service` may bring copies 256 client and stream numbers in 20 minutes on each loop (`ClientNumbers`),
by calls, tracks, inquiries and sockets together.

**Test.** Both cases of `CrowdedCopyTest`, of which one first showed the bug, and `AccessTest.aPlayerUpdatesCopiesOverOnlySoManySocketsButByAnyNumberOfRequests`. All fail without the fix.

**Cost.** A player's 257th Java client or WebSocket in 20 minutes is refused its updates of multi-instance actors. Some 400 subjects together can still fill a lobby, and fewer through the sockets of many loops.

**Attacked.** By reading: HTTP requests, tasks and keys use named ids and open no account, so a player's receipts do not use up his 256 numbers. A client that keeps tracking keeps its number. Nothing found.

**Found by** The reviewers of `675720e5`.

**Test of what is left** The lock-out did not reproduce. The limit of 100,000 now counts only the accounts in the header, and a save moves those to pages. In `ManyVerdictsTest#withPagesItTakesThemAllAndItsHeaderStaysSmall` a copy serves 101,000 clients. A copy that cannot be saved meanwhile was not tried.
