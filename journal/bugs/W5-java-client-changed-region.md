# W5. A Java client moved to the region of a stray seed

**Showed.** A seed of another region came back, and the client followed it. Its updates were reordered, one was applied
twice, and its receipts were in doubt.

**Cause.** `Chart` takes any assignment of a region with a higher id, which is meant for a region that has joined again.
`RemoteRoutes` never compared the name.

**Fix.** `RemoteRoutes` ignores, and logs once, a report from any region but its own: that of the node, or for a client the
first that answered.

**Test.** `RemoteRoutesTest.aSeedOfAnotherRegion…` failed without the fix. The script that showed it passes.

**Cost.** None for seeds of one region.

**Attacked.** By reading, with a region that joins again and a node that hosts nothing in mind. Nothing was found.

**Found by** The reviewers of `675720e5`.
