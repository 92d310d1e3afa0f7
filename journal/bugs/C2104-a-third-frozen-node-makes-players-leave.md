# C2104. A third frozen node makes players leave

**Open.**

**Found by** A test of recent fixes from outside.

**Showed** Their node froze three times, 30 s apart. Eight of ten players left and joined again. It is what the fix of C903 left.

**Cause** A client doubles its patience at each socket that it gives up within a minute of the last. The third wait outlasts the lease. By reading, C# does as TypeScript does.

**Fix** None has been tried.

**Test** `./tern bugs C2104` is expected to fail.
