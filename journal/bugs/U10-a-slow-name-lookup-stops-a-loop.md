# U10. A slow name lookup stops a loop for 5 s

**Shows** One seed is given by name and is down, and the name server takes 5 s. Of 740 calls, 60 took over 2 s and 99 failed (promise 2). It recurs whenever the
JVM's cache of names runs out.

**Cause** `Dial` lets Netty resolve the name, which it does on the loop.

**Fix** Not tried yet. Resolve names on another thread, and then connect on the loop.

**Test** `./tern bugs U10`.
