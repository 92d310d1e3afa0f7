# Schemas: a stored name never changes, and a save can be read

Two ways to lose an actor were found together. Renaming the field `gold` and upgrading turned 10,000 gold into a confirmed 100,
because nothing knew what had been deployed before. And a state could be written, and confirmed, that its own build could not
read. [actors.md](../docs/changing.md) and [upgrades.md](../docs/operating/upgrades.md) give the rules.
This page gives the reasons. Only the cost of reading back was measured. The other options were weighed, and not built.

## Renaming changes no byte

`@RenamedFrom("gold")` could have meant "read `gold`, and write `coins`". But while two builds run, an old node would then find no
`gold`, start it from its initial value, and carry `coins` along unread. The actor would hold two purses, and no later build could tell
which was right. So the annotation gives the name that is *stored*, for good. The same goes for updates, constants and types.
It needs no migration, and no rule about which build may touch an actor first.

A widened number has to be stored wider. So reading converts in both directions, and a narrow build refuses only an actor whose
value does not fit. Arguments have no tags, which is why a bare parameter cannot be widened.

A dropped field is carried and not erased, because an old node that is still using it would start it afresh.

## The record is the latest schema, and it lives in the topology

The topology was already all that the record had to be: installed one version at a time by the directory, kept in each region's own
store, passed to every host, and written into each backup. A record in each region would have let two regions admit builds that
contradict each other, and actors move between them.

Keeping every schema would have made the topology grow with each release. Instead a drop must stay in the source, as a reserved
number does in Protocol Buffers. Then each schema accounts for all before it, and only the latest is kept, with the fingerprints of the others.
Every update is recorded, because any may be named by a letter. Tern does not find out which are, so removing one that nothing names
takes a `@Dropped` as well. The price of the topology is that Java clients, which are sent it for routing, could read the names in it.

## Going back, and merely restarting

A build that lacks a field is either careless or earlier. The fingerprints tell which: a schema that was admitted before may lack
what it can carry. So taking out exactly what the last release added counts as going back. Nothing is lost by that, and the
next new schema is still judged against the latest.

At first every unknown field counted as carried. A review showed that this holds only for the actor's own. A field within a record stays with
the object that it was read for, and an earlier build that changes the record makes a new one: a confirmed 1 came back as 0. So going back may not
lack such a field. An old node could still do this during an upgrade, and at first the documents only warned of it.

Now an owner whose build lacks a field below the actor's own level runs no update on that state (`LiveState.unwritable`). It takes the paths that
an unreadable state already had, except that queries and repeats are answered. Refusing only the updates after which a field was not written back
would let more through. But it needs an encoding after each update, and cannot tell a record that was rebuilt from one that was rightly removed.
A field that the build has dropped does not count, or the actor would wait for ever. Copies still run updates, as nothing that they compute is saved.
The price is that an actor which moves from a new node to an old one takes no updates until that node is upgraded, even if the field is still zero.

Arguments lost components in the same way: a new build's letter with a sword of 7 runes was confirmed by an old one as a sword of none. Such an update
now waits as one of an unknown method does. So does a task, which an old node used to start without the component.

Tasks and clients on an old build [carry the component](bugs/K11-old-caller-erased-a-component.md) of a record that they read and pass on, but lose it
if they copy the record. Its bytes are then those of a record that the caller made itself, so a refusal of all would stop every old client. An update is rejected only if its actor holds a value of the component.
All that has since been replaced by a refusal: see [missing-values.md](missing-values.md).

An earlier build that could not read newer data is refused. Taken alone, that rule would keep a region from restarting in the middle
of an upgrade, if another region had just widened a number. So a node's data folder remembers its last build, and a restart
on it is always admitted. That is no worse than the node having run on: it refuses the actors that it cannot read.
What neither can notice is a value that has moved out of one of its fields, so [such a host stops serving](bugs/U4-old-disk-and-old-jar.md).

A type is dropped by leaving an empty class, and not by a list somewhere else. Handovers, leaves and letters all need the type
to exist, and with an empty class they needed no new case.

## What the tests found

The test of a dropped update failed at first, for another reason than the drop. A shard looked for reminders only if its build had an
update that could set one. So a build without any never fired those of its predecessor. The record now says whether any build could.

The first seeds did not notice a node that served before its schema was recorded: 40 of 40 passed with that bug planted, since they
ended on the first build, which could read all that the others wrote. They now check that each node that serves is in the record.

Seeds 1215 and 2777 then failed through a mistake of their checker, which counted every refused call as not applied. In each the network had
repeated a call: one attempt was refused, and its twin confirmed. The checker now allows for that, as the one of the other seeds always has.

## Reading a save back

Whether a state can be read is known only by reading it, if reading runs the application's code. Most actors have no such code, and
the compiler can see that (`ReadBackProof`). Every actor of the sample and of the bench is proved, and only the others pay.

The times below are for loading an actor, updating it and encoding it through `LiveState`. The state is a list of records, which in the
second case have a constructor that checks a component. Each figure is the best of seven JVMs, with their median in brackets, in µs of the
thread's CPU time. Old and new ran in turn. **The machine had a load of 60 on 32 cores**, and runs of one kind differed by up to 80%.

| state | before | after |
| --- | --- | --- |
| 20 records, proved | 0.73 (0.81) | 0.82 (0.94) |
| 20 records, read back | 0.73 (1.05) | 1.18 (1.24) |
| 2,000 records, proved | 65 (69) | 68 (73) |
| 2,000 records, read back | 69 (78) | 107 (160) |

Reading back costs one more decoding for each save, and not for each update. A proved type does no such work. Its rise of 4 to 12% in the best runs
is within the noise, but may be real: each field now asks whether its numbers must be converted.
