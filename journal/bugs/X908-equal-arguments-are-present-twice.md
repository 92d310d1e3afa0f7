# X908. Equal arguments that are spelled in two ways are present twice, so `left` runs while the player still watches

**Open.** No fix has been tried.

**Found by** A test of limits and tokens from outside. The cause is from reading.

**Class** wrong answer, under plain use.

**Promise** watching.md: "For the same arguments the two come by turns"; "a second device, a page's reload or a failover causes neither". http.md: an `Optional` field "may be left out".

**Takes** a `@Presence` query that takes a record with an `Optional`. One device sends `{"name":"ana","title":null}`, another `{"name":"ana"}`, and one closes.

**Expected** joined. **Got** joined, joined, left, all with `Guest[name=ana, title=Optional.empty]`. The actor says that nobody is present while her watch is open.

**Cause** runtime/core/.../effects/ActorPresence.java `admit` names the lease by a digest of the encoded bytes, and server/json/FromJson.java `writeStruct` encodes a field that is left out differently from an empty one. By reading, the order of a `Set` or a `Map` does the same.

**Test** `./tern bugs X908` is expected to fail.
