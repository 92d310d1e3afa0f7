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
| Record the initial value of every field at the upgrade | It would close D113 for later builds too. But values that are large, shared or made by services cannot be recorded, and would keep the data from opening. |
| **Refuse only the step that could do harm** | Chosen. |

`UpgradeCheck` has two rules.

- If a release up to format 5 recorded more than one schema, the first build must have one of those schemas, and `host.types_unchanged` must say that it is the same source.
- On a disk up to format 6, the first build may drop no field of a parameter. There would be no way back, and no later build could come to the logged hash. A widening is found by search, and an order can be put back.

A list that becomes a deque in a cluster of one schema is not seen. An actor that holds a null there refuses calls and keeps its bytes, and a migration may read the deque as a list.

## What is left

No record says which fields were added before format 5. A state that has had no update since reads such a field with the initial value of whichever build runs.
