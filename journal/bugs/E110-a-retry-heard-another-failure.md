# E110. A task's retry was told another ending of its blocking work

**Showed** A task caught an `IOException` of its blocking work, and set out to refund. After a cut, its retry was confirmed as paid, or was in doubt for good.
So it was with a subclass of `Rejected`, and with text that ended in half an emoji.

**Found by** a tester, on real processes.

**Cause** The first run was told the real exception or text. The log held only a reason, or text with a `?`, and a retry was told that. A fingerprint covers only the calls so far.

**Fix** The log holds an ending exactly or not at all. An exception is serialized with its class, message, fields and causes. The first run too was told the copy, which brought [E130](E130-a-constant-exception-was-copied.md).
Only exceptions, enums, text, numbers and arrays of these are read back. For any other exception a retry does the work again, as it does for a result of another type.
A rejection's reason is now put as it will be stored, since a task hears its own actor directly.

Two simpler ways were turned down. Telling every run a bare `InDoubt` would send a task that looks at the class the wrong way, with no fault at all. Always doing
the work again would strand a task whose failure has passed by the time of its retry.

**Test** `BlockingReplayTest` and `RejectionTest` fail without the fix.

**Cost** The exception that a retry sees has no stack trace. The node's log has that. If it holds other objects, has a transient field or is over 64 KiB, or if
disk format 4 logged it, the work is done again. If that then leads to other calls, the task stays in doubt and says why.

**Attacked on real processes** The case that first showed it passes. Blocking work ended in 21 ways, among them causes in a circle, an inherited transient field, a message of 100 KB and lone surrogates.
After a cut and a kill, each retry through another region was told what a calm run was. One new fault showed, with no failure of any node: a task that compares what it caught with a constant exception, by `==`,
goes the other way and is confirmed. Under the release of disk format 4 it did not. Text with a lone surrogate that such a release had logged left its task in doubt after the upgrade.
