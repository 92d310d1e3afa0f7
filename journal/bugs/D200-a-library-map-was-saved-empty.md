# D200. A library's map was confirmed, and came back empty

**Fixed.**

**Showed** An actor held Trove's `TIntIntHashMap`. `put 7 3` was confirmed, and `get 7` then confirmed 0.

**Found by** a trial of the release, on real processes.

**Cause** Tern stores the fields that are not `transient`. A library often marks its real contents so, and writes them in its own `writeObject`.

**Fix** The compiler refuses a class that shows a sign of state outside its stored fields (`HiddenState`), and blames the field of the sources that leads to it.
For a class with no source, the signs are a transient field, a native method, a field of `Unsafe`, and being `AutoCloseable`. For one with source, they are a transient field beside a `writeObject`
or `writeExternal`, a native method of its objects, and `Unsafe`. A superclass from the JDK was refused already. Other errors about a library's class now point at that field too.

**Test** `HiddenStateTest`, of whose 18 cases 14 failed before. The other four guard against refusing too much.

**Cost** A studio's own class in another module, with a transient cache, is refused too, for nothing tells it from a library's. `@StoredWhole` on the actor lets it in.

**Second fix** State in a static table shows no sign in a class's declarations, so `StaticTables` reads its bytecode, and that of what it calls. A static collection, array or holder of one
counts, unless it is seen to be a constant: made by `List.of` or the like, or an array that the code neither stores to nor returns. `@StoredWhole` may now be put on the class itself.

| option that was not built | why not |
| --- | --- |
| Refuse every class without source that is no record and has no mark | It refuses every plain class of a studio's own model module, and an incremental build sees even the same module's classes without source. |
| Refuse every class with a static field | Most classes that hold a currency or a unit have one. |

The three cases of `HiddenStateTest#itIsRefused` that name a static table compiled before.

**Third fix** `ReachedCode` follows a call through an interface to every class of which the code makes an object, anonymous ones too, or finds one in a static field. A static `Object` or function counts as a table,
and so does an enum or a record for which a collection is made. What cannot be followed is refused unless the class is marked: reflection, a `ServiceLoader`, and a class that is not on the compiler's class path.
To refuse every call through an interface was rejected, since a class that takes a visitor or a callback keeps nothing there. The eleven cases from `Shelved` to `Orphan` compiled before.

**Limits** A record or an enum that is itself stored is taken to be its components or its name. State in a file, a system property or another process is not seen. A library is not looked at again if only its jar is replaced.
