# X15. With few file descriptors, a stranger's connections make replicas fail

**Showed** The nodes may open only 2,048 files, and a stranger opens connections and sends nothing. Replicas fail with "Too many open files", and rebuild their
tables. No confirmed update was missing afterwards. Once, a sound replica set its data aside as damaged.

**Cause** `RateLimiter` lets 2,048 connections wait, whatever the limit on files. By reading, a file that cannot be opened is also taken for a damaged one.

**Fix** `OpenFiles` sizes every room for connections from the limit, and leaves a quarter of it, up to 4,096, to the store. A sync mark that cannot be opened for lack of descriptors fails the start of the replica, which is tried again,
and is taken neither for damaged nor for missing. Nor is RocksDB's "Too many open files" taken for damage.
A node does not start if `network.max_sockets` passes the room that the files have for sockets, and says what limit it needs.

**Test** `OpenFilesTest` and `SyncedIndexFileTest`. The second failed without the fix in an earlier form; the first tests new code. `SocketLimitTest#noSettingGivesSocketsTheFilesOfTheStore` failed until the setting was checked.
The first case, rerun: after 224,400 connections no replica had failed, and no update was missing.

**Cost** Under 40,960 files a node holds fewer connections: with 20,000, about 4,300 over HTTP and 2,600 at Tern's port. A node that ran with too high a `network.max_sockets` no longer starts.
An `AdvisoryFile` that cannot be opened still says nothing. An identity that cannot be opened stops the node's start, and is not replaced (`IdentityFileTest`).

**Attacked** The first case was run again with 1,024 files: after 192,600 connections no replica had failed, and no update was missing. `OpenFilesTest` fails with the old fixed rooms, and `SyncedIndexFileTest` without the look at the folder.
Connections that waited for a stalled loop counted in no room, and a test left over 5,000 of them open. Now they have what the HTTP port's room leaves, and as many more as may wait for their turn. One beyond that is closed unanswered.
`AcceptQueueTest.thoseThatWaitForItLeaveTheStoreItsFiles` failed before that, with the real rooms; it now uses small ones. In a secured cluster, those extra ones come out of the store's quarter.

**Attacked on real processes** With 2,048 files a node starts with a `network.max_sockets` of 1,024, and refuses 1,025. With 16,384 files the line is at 8,192. The flood of connections was not run again.

**Found by** The reviewers of `675720e5`.
