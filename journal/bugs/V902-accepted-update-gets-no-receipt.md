# V902. After a pause of 0.3 s, a cut-off region accepts updates but answers them in doubt, with no receipt

**Open.** No fix has been tried.

**Found by** A test of clients' recorded requests from outside. The cause is from reading.

**Class** other promise (5). *In doubt* is a true answer, and a caller with a key can retry. One without a key never learns the verdict.

**Promise** promises.md, a cut-off region "keeps serving tentative reads and updates ... After healing, each is confirmed or explicitly rejected". http.md: `tentative` is "also the answer when `wait=confirmed` runs out of time". It says that a node which was behind gives calls 0.6 s less, but not that they lose that answer.

**Takes** a cut, and a hiccup of the HTTP node that moves no shard. Updates with the default `wait=confirmed` that are sent *after* the pause, to an idle node, are hit. By the code that lasts 2 s.

**Expected** 202 `tentative` with a receipt.

**Got** 504 `in_doubt`, "this node is behind, and time ran out", after 1.05 s, for 30 of 30 updates. All were applied after healing.

**Cause** `runtime/server/src/main/java/dev/tern/server/http/LoadShedder.java` gives a call up early with the fixed answer `OUT_OF_TIME`. The tentative answer is kept until the call's own deadline of 1.5 s, which is not shortened, and `Watched.accept` then drops it.

**Test** `./tern bugs V902` is expected to fail.
