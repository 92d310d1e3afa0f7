# C1005. The verdict of a confirmed update was "invalid" when the token could not be had

**Fixed.**

**Found by** A test of the clients from outside.

**Showed** The token function failed once, and `verdict(receipt)` failed as invalid in TypeScript and C#. That is the word for a call that changed nothing.

**Cause** A failure of the connection fails all that is open as invalid. A client's own call turned that into a doubt, but a receipt that it was given did so only for a refusal.

**Fix** A verdict is in doubt whenever the question was not answered. It is invalid only if a node says so of the receipt itself, as when that has expired or is another's.

**Test** `AVerdictThatCouldNotBeAskedForIsInDoubt` in C#, and its like in `scripted.test.ts`.
