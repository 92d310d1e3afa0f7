# A test kit and a first project

## Waiting in a test that has no threads

The simulator runs only when someone turns it, so `ref.spend(30).join()` would hang in a user's test.

| option | why, or why not |
| --- | --- |
| Turn the world on a thread of its own | Not built. Virtual time would race the test, and a seed would not replay. |
| Make users write `tern.await(ref.spend(30))` | Kept for foreign futures. As the only way, one forgotten `await` hangs the build, and game code that joins cannot be tested at all. |
| Let `Tern` make the futures | Chosen. It costs one default method. The simulated client's futures turn the world when joined, and so do those chained to them. |

Three regions of three nodes, with six virtual minutes of partition, took 1.0 s on a busy machine; one region with a
crash and a restart took 0.07 s.

## Catching an update that is not deterministic

Running each update twice in a row was the first idea. It would miss the commonest mistake, since two reads of the
clock in one millisecond agree. Comparing copies with the sequencer would miss single-instance actors. So updates are
noted, and run again from their saved state when the test ends. The notes are taken by proxies around the generated
type, which keeps the hook out of the hosts.

## Where a new project gets Tern from

Tern is in no public repository. Installing snapshots into the user's Maven cache would leave a project that changes
when Tern is rebuilt, and that builds on no other machine. System-scoped jars carry no dependencies. So `tern new` puts
a small repository inside the project, under a version made from the jars' hash. A mirror that stands for `*` hides it.
