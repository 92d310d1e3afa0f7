# S3102. `/readyz` stayed 200 though commits took over 8 s

**Fixed.**

**Found by** A test of the store from outside, after the fix of K49.

**Showed** Each commit took 9.5 s, and no update was confirmed in time. Probes 20 s apart were all answered 200.

**Cause** `StoreProbe` took a store for merely slow however late it had saved. Only a probe that came during a round was held to the 8 s.

**Fix** A round that took over 8 s earns the next no extra time.

**Cost** After such a round, a store that is still slow fails one more probe.

**Test** `StoreProbeTest.oneThatIsTooSlowIsUnreadyHoweverSeldomItIsAsked`, which failed without the fix.
