# The first build after an upgrade of Tern

## The problem

Old data must open, but early releases recorded too little to check every change of a type ([D7](bugs/D7-a-class-that-became-a-record-lost-a-value.md), [D110](bugs/D110-a-record-became-a-class.md),
[D113](bugs/D113-a-new-initial-value-changed-stored-actors.md), [E1109](bugs/E1109-a-widening-strands-a-task-of-the-last-release.md)). Up to disk format 5, a schema need not say whether a struct is a class or a record, or what an added field was read as.
Up to format 6, a task's log has only a hash of its calls' bytes. Only a note warned of this.

## Options

| option | verdict |
| --- | --- |
| Read only one release back | What was stored must open. |
| Refuse every first build whose schema differs | It sees none of the harmful changes, which leave the old form of the schema as it was. And it refuses harmless ones. |
| Demand the operator's word for every old disk | A cluster whose schema never changed has no state that lacks a field, and so nothing to fear. |
| Record the initial value of every field at the upgrade | Large values cannot be recorded, and would keep the data from opening. So those get a digest. |
| Refuse, as it loads, a sorted collection whose bytes are out of order | It needs no word from the operator. But constants may be reordered, so it would refuse sound actors. |
| **Refuse only the step that could do harm** | Chosen. |

`UpgradeCheck` has three rules. A restore is held to the first two, with `--types-unchanged`, unless the cluster was itself upgraded from the backup's schema.

- If a release up to format 5 recorded more than one schema, the first build must have one of those schemas, and `host.types_unchanged` must say that it is the same source.
- After a release up to format 4, that word is also needed if the build has a deque or a sorted collection where a collection was stored.
- On a disk up to format 6, the first build may drop no field of a parameter. There would be no way back, and no later build could come to the logged hash. A widening is found by search, and an order can be put back.

No record says which fields were added before format 5. So after more than one such schema, the first build records the initial value of every field of every class, as if each had been added.

## What is left

- Values are recorded up to 32 KiB in all. Of each further one only a digest is, and a build that changes it is refused. One that no two new objects have alike is left out, since every build would be.
- A cluster that a release of format 6 or 7 took over has no record that it is so old. Its values are [presumed at the upgrade to format 9](bugs/D113-a-new-initial-value-changed-stored-actors.md#what-is-left), from the build that then runs.
- Nothing can check the operator's word.
