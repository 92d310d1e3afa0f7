# Quick tests

## The problem

`./tern test` took 44 minutes on 32 cores. Maven ran the modules in series, most of them on one JVM, and stopped at the first module that failed.
The process tests alone took 13.6 minutes with eight modules at once, and the TypeScript tests and the audit came after all of Maven.

## What the tests cost

All figures are from one 32-core machine that other work kept at a load of 30 to 200. They are upper bounds, and none is from a quiet machine.

| part | took |
| --- | --- |
| Building, without lint and with it | 31 s, and 98 s (310 CPU-seconds), on 10 cores |
| Virtual time: 255 classes, 2,700 tests | 725 s on 10 cores. All but `SimulationTest`'s JVM used 4,300 CPU-seconds |
| Its longest | `SimulationTest` 714 s, `PlantedBugTest` 563 s, `CrashPointTest` 391 s |
| The 43 `*IT` classes | about 2,600 s one after the other, of which `EmptyDisksIT` is 549 s |
| 131 unit classes in real time, and 21 `*IT` | 403 s in four lanes on 10 cores (1,800 CPU-seconds) |
| Checking 325 planted bugs | 307 s, two at a time |

So on 32 cores each pool should need about nine minutes, after a build of under two. Whole runs from a fresh clone took 750 s and 797 s. The longest were `SimulationTest` (665 s), the check of the planted bugs and `PlantedBugTest` (641 s each). The real pool's floor is `EmptyDisksIT`: its nine cases could run side by side.

## Options

| option | outcome |
| --- | --- |
| `mvn -T` with more forks | Not built. A module's tests hold up the build of those above it, and Surefire shares no forks between modules, so nothing can start longest first. |
| A JVM for each class, with JUnit's console | Not built. Each of 430 classes would warm up anew. `RaftFuzzTest` takes 0.2 s in a warm JVM, and its neighbours took 11 s or more in cold ones. |
| Classes as threads of one JVM | Not built. Some measure the heap, and a crash would take all with it. |
| **A small worker around JUnit's launcher, fed by one queue** | Chosen. It isolates classes as Surefire's reused forks do. For `core` and `codegen` it counts the same 619 and 191 tests as Surefire. |
| The parallel collector for seeds | No gain: 153 CPU-seconds for 70 seeds against 157 with G1, and 150 with compact headers and a large young generation. |
| Tests in real time at idle priority | Failed. Under a load of 140, 14 of 131 classes missed deadlines. All passed at normal priority. One of the failures was a real race, [T17](bugs/T17-a-late-pong-passed-for-the-next.md). |

The pools get separate cores because priorities do not keep them apart. Linux shares time between sessions first, and each node is a session of its own.

## Two cores

The pools in turn would take about two hours there, by the figures above. So with under eight cores they run together, and the one in virtual time is a session of the lowest priority.
Ten classes, among them `FiveRegionsIT` (247 s, from 134) and `OneRegionIT` (317 s, from 130), passed that way in 804 s, and used 95% of the two cores.

The wrong guess was that process tests mostly wait. On two cores those two left the other pool only about a quarter of one. The whole suite needs about 11,000 CPU-seconds as measured on the busy machine,
which is 90 minutes on two cores. **It has not been run whole on two, and may not fit in 90 minutes there.** Only cheaper seeds or cheaper starts of nodes can lower that.

## Planted bugs

`./tern mutate` used to copy and build the whole tree for each patch, which took 31 s on 10 cores before its test began. Now the patched files are compiled alone and go first on the test's class path, and a test in virtual time
ends at its first failure. The median patch took 30 s with seven at once on eight busy cores. The two changes were not timed apart. [T4](bugs/T4-planted-bugs-that-nothing-catches.md) has what the run found.
The 109 patches that name no test still need seeds, at about 2 CPU-seconds each, until one fails.

## A trap

Failsafe 3.6.1 ignores `-DskipTests`, so a build for lint alone ran every process test. The root POM now passes the property on.
