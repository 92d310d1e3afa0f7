# Ordinary Java types

A trial of a game's back end stopped first at the compiler: sealed interfaces, `BigDecimal`, `LocalDate`, `EnumMap`, `String[]`, generic records and every library's class were refused.
Six things go by a type's shape: skipping, widening, links, the schema check, JSON and the two descriptions. So the aim was to add as few shapes as could be. There is none but 14 scalars and one flag.

| type | is stored as | other options |
| --- | --- | --- |
| a sealed type | a struct with exactly one field, named after the variant | A shape of its own would need a case in all six. An ordinal would forbid reordering. As a struct it costs 5 bytes, and a level of depth. |
| an array of objects | a list | A shape of its own would have made the change between them a migration. |
| `EnumMap`, `EnumSet` | a sorted map or set | The same. |
| a generic class | one struct for each list of type arguments | Codecs that take codecs would be smaller, but all that the compiler proves of a field depends on its actual type. An argument that no field uses, as in `Id<Player>`, is never looked at. |
| `BitSet` | `byte[]`, by an adapter | A list of indexes reads better in JSON, but `[2000000000]` would then take 250 MB. |
| an adapted class | whatever its adapter gives | See below. |

## Adapters and objects that are held twice

A mutable object that is held twice [must come back as one](objects-held-twice.md), and links go by places, which only records, classes, arrays and collections have.

| option | result |
| --- | --- |
| Wrap each adapted value in a struct, and link them all | Immutable ones would be linked too. A class that interns its values, as `Currency` does, would then load with other links than it was saved with, and equal states would have different bytes. |
| Link none | A library's map that two fields hold would part at a moment that depends on batching. |
| Two interfaces | Chosen. A `ValueAdapter` is never linked. An `Adapter` must store something that has a place, and its object takes that place. |

A hash table's order depends on its past, and Tern cannot see into the class. So by default an actor that holds a mutable adapted object is loaded again between updates, as one with a `HashMap` is. `behavesAsLoaded` turns that off.

## JSON

- The variant is named by `$type`, as in .NET. `type` and `kind` are common names of a game's own fields.
- Large numbers are strings, since JavaScript would round them. They are bounded at 10,000 digits, and so is their scale: no check is woven into the JDK, and `1e999999999` is 11 bytes.
- Fractions are parsed as decimals, so that `0.1` reaches a `BigDecimal` exactly and `9007199254740993.0` a `long`. Jackson's own switch for that turns `-0.0` into `0.0`, so a parser in front decides.
- A time with no offset is still refused for an `Instant`. It could mean any of 26 hours.

## What went wrong

The property test, with the new types, found an old bug at once: [D370](bugs/D370-a-shared-object-with-an-unmodifiable-list.md). Its first actor had never needed to be read back.
