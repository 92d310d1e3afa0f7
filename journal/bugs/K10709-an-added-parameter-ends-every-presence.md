# K10709. An added parameter ends every watch of a presence

**Open.**

**Found by** a test of a secured cluster, and of the tools that deploy and repair, from outside.

**Showed** A presence gained a parameter. Its two updates must mark that `@Added`, and its query may not. The build compiled and was deployed. Every watch of the query then ended as invalid, and `joined` never ran.

**Cause** `ActorPresence.join` passes the query's bytes on to the update. They lack the tag of an added parameter.

**Left to try** No fix was tried. Encode the arguments anew, or refuse such a build in `ActorReader.checkPresence`.

**Test** `AddedPresenceParameterTest#andIfItWasAdded` is expected to fail. The case beside it has no mark, and passes.
