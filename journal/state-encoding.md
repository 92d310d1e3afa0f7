# Encoding an actor's state

Idle actors rest as bytes, so state is decoded and encoded on nearly every call, out of a budget of about 20 µs
of CPU for the whole call. The bytes must also survive a change of the class, be the same on every machine
(copies compare checksums), move little when the state changes little (large states are saved as binary
deltas), and never name a class.

## What was chosen

Generated codecs, in a format of Tern's own (`dev.tern.api.spi.codec`).

- A field is 24 bits of its name's hash, its type spelled out in a byte or a few, and its value. Protobuf-style
  numbers would have made authors number their fields. The compiler reports a collision within a class. A new
  field can still meet the hash of a removed one, once in 16 million pairs.
- The type is stored exactly, so a changed type is an error that names both, and an unknown field can be skipped
  with no stored length. A length would have to be patched in afterwards, and would change at every level above
  an edit.
- Primitives have a fixed width and come first; then arrays, strings, nested objects and collections, each by
  name. A counter that grows moves no other byte, and reordering declarations changes none.
- Primitive arrays are little-endian, and so one copy.
- Sets and maps keep their order of insertion. Those with none (`Set.of` is salted anew in each JVM) are sorted
  by their bytes.
- Arguments are bare values in order, with no tags, as they are sent and journaled on every call. The price is
  that a method's parameters cannot change.

## Against Jackson's binary formats

`StateEncodingBenchmark`: JMH, one fork, JDK 25, Jackson 2.23 databind with a reused reader and writer. *Flat* is
two longs, 64 more in an array and a 1 KiB body. *Rich* is 20 small records in a list and a map of 20.

**The machine was busy**, with a load of 13 on 32 cores in the first run and of up to 54 in the second, and
JMH's error bars were often as wide as the means. Read this as a ranking. Times are in ns: the mean of run 1,
the mean of run 2, and in brackets the best one-second iteration of either.

| state | format | bytes | encode | decode |
| --- | --- | --- | --- | --- |
| flat | Tern | 1,574 | 447, 1,270 (329) | 321, 2,917 (288) |
| flat | CBOR | 1,237 | 629, 1,068 (582) | 2,033, 2,879 (1,546) |
| flat | Smile | 1,409 | 2,011, 2,170 (1,516) | 2,262, 3,436 (1,703) |
| rich | Tern | 1,058 | 949, 1,128 (789) | 1,379, 6,934 (1,278) |
| rich | CBOR | 1,158 | 4,286, 3,982 (3,188) | 11,184, 10,140 (7,579) |
| rich | Smile | 798 | 3,990, 4,378 (2,989) | 4,394, 6,365 (4,044) |

By the best iterations, a decode and an encode together take 0.6 µs flat and 2.1 µs rich, against 2.1 and 7.0 µs
for the better of Jackson's two. The means of run 1 agree; those of run 2 show no gain for flat state, and are
mostly noise. Tern is not the smallest: fixed widths make flat state 27% larger than CBOR's, and a tag on each
field of each record makes rich state 33% larger than Smile's. That is the price of bytes that stay put.

Kryo and Fory were not tried. Neither was Jackson's Blackbird module, which might narrow the gap on rich state.

To repeat it:

```sh
mvn -q -Dquick -pl :tern-codegen -am test-compile dependency:build-classpath -Dmdep.outputFile=target/classpath
java -cp "sdk/codegen/target/test-classes:$(cat sdk/codegen/target/classpath)" org.openjdk.jmh.Main StateEncoding
```

Objects that are held twice, and collections that a load replaces, are in [objects-held-twice.md](objects-held-twice.md).

## What went wrong

- The reader checked the depth before it saw that a struct was null, and the writer after. A chain exactly 64
  deep was saved and could never be loaded. `theDeepestStateThatIsWrittenCanBeRead` found it.
- A `VarHandle` cannot set a final field, yet `final List<X> xs = new ArrayList<>()` is how everyone writes Java.
  Reflection can, but later JDKs warn of it. Final collections are cleared and refilled; other final fields are a
  compile error.
- Sorting a `HashMap` as it is written makes the bytes deterministic but not the actor: it comes back as a
  `LinkedHashMap`, so a copy that was reloaded would iterate differently from one that was not. Hence the
  compile errors about which collections a field may start as.
