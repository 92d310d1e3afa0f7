# D200. A library's map was confirmed, and came back empty

**Showed** An actor held Trove's `TIntIntHashMap`. `put 7 3` was confirmed, and `get 7` then confirmed 0.

**Found by** a trial of the release, on real processes.

**Cause** Tern stores the fields that are not `transient`. A library often marks its real contents so, and writes them in its own `writeObject`.

**Fix** The compiler refuses a class that shows a sign of state outside its stored fields (`HiddenState`), and blames the field of the sources that leads to it.
For a class with no source, the signs are a transient field, a native method, a field of `Unsafe`, and being `AutoCloseable`. For one with source, they are a transient field beside a `writeObject`
or `writeExternal`, a native method of its objects, and `Unsafe`. A superclass from the JDK was refused already. Other errors about a library's class now point at that field too.

**Test** `HiddenStateTest`, of whose 18 cases 14 failed before. The other four guard against refusing too much.

**Cost** A studio's own class in another module, with a transient cache, is refused too, for nothing tells it from a library's. `@StoredWhole` on the actor lets it in.

**Left** State in a static table, keyed by a plain field, shows no sign. Nor is a library looked at again if it is replaced by one that only adds a transient field.
A static table of states has the same declarations as a static cache of constants, and a library has no source to tell them by. To refuse both would refuse ordinary classes, such as most that hold a currency or a unit.
`HiddenStateTest#soIsOneWhoseStateLiesInAStaticTable` is expected to fail.
