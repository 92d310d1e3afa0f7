# W12. One large watched value kept the TypeScript client offline for good

**Showed.** On a link of 1 Mbit/s, a value of 750 KB never arrived, and all 40 other calls ended in doubt.

**Cause.** A WebSocket shows nothing of a message until it is whole, and the client took 5 s of that for a dead node. Each
new socket asked for the same value.

**Fix.** Each socket that is given up for silence doubles the wait for the answer to a ping, up to 32 times `silenceMs`. It
goes back once a minute has passed without the need. The wait for a greeting stays short.

**Test.** "a value that takes longer to arrive…" in `scripted.test.ts` failed without the fix. The script that showed it
passes.

**Cost.** A second node that freezes within a minute of the first is noticed after 7.5 s, not 5. A message that takes over 82
s still needs a larger `silenceMs`.

**Attacked.** By reading, and its test passed 20 times of 20 on a busy machine. Nothing was found.

**Found by** The reviewers of `675720e5`.
