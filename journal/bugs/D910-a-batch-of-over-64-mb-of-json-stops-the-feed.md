# D910. A batch whose JSON passes 64 MiB stops the feed for good

**Fixed.**

**Found by** A test of the commands for data from outside. The cause is from reading.

**Class** hang. **Takes** plain use, on one node. The follower is 2,000 actors of 10 KB behind, and their JSON is some times larger than their stored form (here `boolean[]`).

**Promise** changes.md, "At least once"; "When the feed cannot go on from a cursor, it says why in `restart`".

**Expected** 2,000 actors, as `tern export` gives. **Got** none. Each request is answered 504, "this node holds too many large responses that are not being read", on an idle node. `follow --until-caught-up` exits with 1 after a minute; without that option it would repeat for a day with no word. By reading, only `fell_behind` or a new cursor ends it.

**Cause** a step is bounded by stored bytes, about 24 MB (`data/FeedStep.java`). A response of over 64 MiB never fits, whatever the heap (`runtime/server/src/main/java/dev/tern/server/http/OpenRequest.java`, `HttpMemoryBudget.java`). The same cursor gives the same batch.

**Fix** A node stops writing JSON at 32 MB, and takes a smaller step in its place, for the feed and for exports. Such a type is then read two to five times over. A single response counts for at most three quarters of the pool, so the JSON of one large actor fits too.

**Test** `OpenRequestTest#aResponseLargerThanTheWholePoolFitsButNotTwo`, and `ChangeFeedTest` for smaller steps. Only the script that found it has tried the repeat of a step.
