# Objects that are held twice, and collections that a load replaces

An actor is turned into bytes and back between some calls and not between others. Whatever does not survive that makes an answer depend on timing.
Two things did not: which objects are one ([D201](bugs/D201-an-object-held-twice-came-back-as-two.md)), and the class of a collection
([D202](bugs/D202-a-collection-differed-until-it-was-loaded.md)).

## Sharing: a tree, and a list of links

The bytes stay the tree that they were, with a shared object written in full at each place. One more field of the actor lists the places that hold one object.
A place is a count of the records, classes, arrays and collections before it. A state that shares nothing has the very bytes that it had.

| option | why not |
| --- | --- |
| Reject a state that shares | It breaks programs that work, and the rejection would itself depend on batching. |
| Back references within the bytes, as Java's serialization has | The first place may be in a field that a later build drops, or an older one carries unread. Every reader that goes by shapes would have to follow them. They would save room, which a tree never did. |
| Links by byte offset | A widened field is read from a converted copy, and a string that grows would change a link. |
| Cycles too | A record cannot be made before its components. They are refused, as before. |

- A final field cannot be given a collection, so the other places must be given its own. If one of them comes first, the state is read twice, the second time into the holder that the first made.
  Reflection could set the field, but later JDKs refuse that, and a view that the constructor made would go stale.
- Unmodifiable collections are not linked. `List.of()` is one object in the whole JVM, and comes back as an `ArrayList`: two fields that were each given it would have changed together.
- A record with nothing mutable in it is a value, and is only counted. One that holds something mutable is linked, since its constructor may copy that.
- A build that carries a linked field unread would write it back stale. It runs no update on that actor, as with a new field of a record. To splice the live object into the carried bytes would be exact, and was not built.
- The compiler counts the places for each type. If no mutable type has two, or all are final fields, the save looks for nothing.
- Two objects of equal bytes in a set that has no order are written in the order of their identity hashes. If only one is linked, which comes first can differ between machines.

### What it costs

A decode and an encode, in ns of the thread's CPU time, with `StateEncodingBenchmark`'s states. The machine had a load of about 90 on 32 cores, and JMH's means were useless,
so each figure is the best round of a 6 s loop. There were three runs of each, by turns.

| state | before | after |
| --- | --- | --- |
| flat, where nothing can be shared | 290, 297, 283 | 284, 286, 280 |
| rich, where nothing can be shared | 1,904, 1,654, 1,689 | 1,788, 1,896, 1,879 |
| a list of 20 objects of a class | 789, 749, 773 | 1,025, 1,151, 992 |
| a list of 2,000 | 85,600, 85,900, 84,100 | 155,700, 168,900, 167,400 |

So an object that could be shared costs 12 ns in a small state, where pairs are compared, and 40 ns in a large one. That is about the price of an object's first identity hash, which every object of a state that was just decoded must pay.
A mark in the object would be cheaper, but the classes are the application's.

## Collections: load again when it would show

The rule is that every call sees the actor as a load would leave it. That is what nearly all calls saw already, since idle actors rest as bytes.

| option | why not |
| --- | --- |
| Bring each collection back as its own class | `items = stream.toList()` followed by an `add` works today, and would throw. A `HashMap` of enums has another order in each JVM, so its copies would differ. A view would need its source. |
| Reject such a collection at the save | It breaks more programs, and misses one that the next update of the batch uses and removes. |
| Load after every update | Exact, and it would also mend [D203](bugs/D203-a-later-update-hides-what-cannot-be-saved.md). But a batch would cost as many saves as it has updates. |
| Prove of each update that it stores only plain collections | It would spare large actors the walk. Bodies have no types yet when the processor runs, so it would be a second `QueryProof`. Not built. |

So generated code walks the collections that an update could have replaced, and compares their classes. It leaves out final fields, and components that a record's constructor always copies with `copyOf`.
Without the second, an actor with one such record would have been loaded again for every update. Where keys can change in place, the walk looks each one up, under the watchdog.

The walk takes 9 ns for a map of 10 lists, and 34 µs for one of 10,000, which takes 463 µs to save. So a batch of 14 updates of such an actor walks for as long as it saves.
That is the case for the proof above, should such an actor be hot.

### Actors that were loaded again for every update

At first a record counted as copying only in two spellings, and only with its source at hand, and a set or map with changeable keys was never trusted.
Both are ordinary code, and an actor with either paid a save and a load for each update ([D220](bugs/D220-a-library-record-cost-a-load-for-each-update.md), [D221](bugs/D221-a-class-as-key-cost-a-load-for-each-update.md)).

These are confirmed updates a second of one multi-instance actor, whose update only counts. One node with one loop and 200 HTTP callers shared three cores of a busy machine, and each figure is one cold run of 6 s.

| the actor holds | the last release | at first | now |
| --- | --- | --- | --- |
| 5,000 records of a library, each with a `List.copyOf` | 916 | 46, and 607 calls were refused, in doubt or left tentative | 998 |
| a map with 5,000 keys of a class that has `equals` | 1,483 | 221, and 49 were left tentative | 1,029 |

A first version of the lookups, with streams, and looking into every value for more sets, reached only 770.

| option for records | result |
| --- | --- |
| Remember which records came from the load | An update that adds one would still load again, and every update would walk them all. |
| Note at a load that the constructor gave back an immutable list | It would see through helpers, but a constructor may copy only sometimes. |
| Follow the constructor's paths, in its source or its bytecode | Chosen. Such a record is then a plain value, and is not walked at all. |

## What went wrong

- `refill` cleared a final collection before it asked whether that had been read already, and so emptied it in the second reading. The property test found it at once.
- The first walk compared only classes, and `TreeSet.headSet` gives a view that is a `TreeSet`. Its iterator tells.
- A test of rollbacks counted on a list of its own class outlasting the update that stored it. It had passed only because its calls shared a batch.
