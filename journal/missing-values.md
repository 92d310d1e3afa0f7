# Values that stored bytes lack

A build adds a field, and then meets bytes from before it: a state, or the arguments of a call. Tern used to make a value up at each reading, and to guard against the harm of that.
The guards grew to 840 lines, and still left [K11](bugs/K11-old-caller-erased-a-component.md) and [D113](bugs/D113-a-new-initial-value-changed-stored-actors.md) open.

## Arguments: a parameter cannot grow

| option | result |
| --- | --- |
| Read a zero, and reject the call if it could erase a value | This was built. It ran an update up to three times, rejected JSON callers who left out an `Optional`, and missed a zero that was stored first and sent on later. |
| Reject every call that lacks a field | Old clients, and letters that are waiting, would fail at each such deploy. |
| Refuse the build | Chosen. The author keeps the old shape for the old method, and his code says what becomes of the new component. No call fails. |

- Tasks were not in the schema. They are now, so every fingerprint changed once, as when classes were first marked. A task may still be removed.
- An old client used to keep a result's unknown components beside the object, and send them along with it. Under the new rule that sends runes to a parameter which has no place for them,
  and the host would refuse the call for ever, as one from a newer build. So arguments no longer carry them. A task's result still does.
- A backup of an earlier release may be restored across a parameter that grew, since that release allowed it. Otherwise no later build could take it.
- A component may still be dropped from a parameter. While that rolls out, an old host refuses the calls that lack it.
- What an earlier release stored may still lack a field. To read a zero erased a value, so such a call is now rejected. JSON that leaves an optional field out says so with a mark.

## States: the value is made once

| option | result |
| --- | --- |
| Compare a digest of the initializer's source | This was built. It missed code in other files, and refused sound builds. |
| Make the value at each start, and compare | A random value would have every node refused. |
| Make it once, store it, and never compare | Chosen. It is exact, and a build may change an initial value freely. |
| Store the initial value of every field, added or not | It would cover fields that were added before anything recorded that. But two clusters founded on different builds would disagree, and so could not take each other's backups. |

- A field is known by a path from its actor, not by its class's name, which is not stored and may change. Each build follows the path through its own types, so an older one that still serves finds the value too.
  When a build is recorded, each value is copied to whatever new path its class is first met at. No entry is removed.
- Generated code counts the fields that it has read. Only if some are lacking does it look for which, and then reads their recorded bytes through the same switch. So widening, and fields added within an added value, need nothing more.
- A restore has no code of the application. It leaves an entry without a value, and the first admitted host to see that makes it.
- Two classes whose field was added with different values cannot become one, and a backup cannot join a cluster that added the field with another value.
- The values are compressed, since a large one is nearly always an array of zeros, and they travel with the topology. Clients and observers are not shown them.
- An added field's value is its own. If the initializer makes it share an object with another field, states that lack it get a copy.
- A node that restarts on its last build serves from its region's copy of the topology. If that is from before the field was added, it reads the code's value until it hears from the directory.
