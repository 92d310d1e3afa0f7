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

## From 27 minutes towards 15

The suite had grown to 27 minutes. All figures here are from a machine under a load of 70 to 280, whose host took up to 44% of its time, so we steered by CPU-seconds. Each is one run.

| change | before | after |
| --- | --- | --- |
| The 491 planted bugs compile in one JVM | 715 s, two at a time | 39 s, and under 90 CPU-seconds |
| An idle coordinator drafts only what it changes, and a heartbeat does not walk every shard | 6 cases of `HeldAttemptTest` had not ended after 75 CPU-seconds | 33 CPU-seconds with the next row; the profile has 2,066 samples for over 5,754 |
| Simulations inline less, as nodes do | 137 CPU-seconds for 12 seeds, with a profiler | 99, with compact headers too, which were not kept. The seeds' own thread took 59 and 56 |
| `PlantedBugTest` first tries the seed that last caught each bug | 720 CPU-seconds for seven of its cases | 71 s for all eleven |
| A build without the lint has no optimizing compiler | 158 CPU-seconds without the tests | 94 with them |
| The lint runs beside the tests, on a copy | about 130 s before any test | the quick build alone, and about 300 more CPU-seconds in all |
| The launcher builds beside Maven | the quick audit waited for it, with 20 cores | no wait |
| Real time has a lane for every 2 cores while half their time is idle | one for every 4 | see below |
| A class in real time of over 150 s is split by method | `EmptyDisksIT` was a floor of 487 s | four parts |

**The wrong guess** was that long simulated waits need a shorter retention, as a setting for tests. The profile showed that 89% of an idle minute was the membership's tick.
Ten times a second the coordinator copied all 1,024 owners into a draft, and looked each up in a set, to find that none was an orphan. So the code was mended, and the tests still wait their real 55 minutes.
Twelve seeds have the same digests before and after. Seeds with faults gain only 7%: a fifth of their time is the witnesses' gossip as 1,024 shards open, and a tenth is `Membership.hosts`.

A hint of `PlantedBugTest` goes stale with a change to a protocol, and its case then costs what it did. `NO_FENCE` is the dear one, with 159 seeds. In two seeds of five it breaks `Progress` first, which hides what its case asks for.

**The target is missed.** The one whole run since took 1,590 s. Other work had about five cores, the host took 15 to 18% of the time, and a failing case of `PlantedBugTest` searched all its 250 seeds.
The build took 75 s, and the lone tests ended at 390 s. Real time then stayed at about five lanes, since its cores were never half idle. Virtual time is bound by its 12 cores, and `SimulationTest` ended at 1,183 s.
Four of the eleven hints had gone stale within the hour. No run on a quiet machine has been timed, and none on two cores. What is left to try: the cores that idle beside the lone tests, and fewer shards opened for each seed.

That failing case was a real loss. A call had come to run its actor's overdue reminders, so the market's last reads hid a missing alarm. The audit now fails if a reminder fires during those reads.

| not kept | why |
| --- | --- |
| The lone tests on 8 reserved cores, beside other clusters | It would gain about 130 s. But the audit [has failed](bugs/T2001-tests-that-failed-in-an-overloaded-run.md) when the host took time, which it does more as the machine fills. And it excuses a late answer unless a quarter of its cores are idle, so fewer cores would loosen it. |
| A fixed lane for every 2 cores | Tried once, on a machine that others also used. The load reached 205, and no class had ended after six minutes. So lanes are added only while there is idle time, and a busy machine gets what it had. |
| No optimizing compiler for the lint | 480 CPU-seconds, against about 310. Error Prone runs long enough to pay for it. |
| Splitting `OldDataIT` | Two cases with the same old disks would want the same ports. |
| Cheaper starts of nodes | A node takes 11 CPU-seconds to become ready: 4 in its compilers, 2 in its main thread and 1.5 in its rehearsals. An AOT cache could save about a fifth, and would need training in each run. |

## Where the time goes now

A whole run with little beside it took 1,384 s: 59 s to build, 224 s for the lone tests, and real time until 1,245 s. `SimulationTest` ended last, 25 s after all else.
So no change to virtual time alone can gain over 140 s, and 900 s needs more clusters at once, or shorter tests of them. Nothing was changed.

On a crowded machine `SimulationTest` ended ten minutes after all else, having used over 3,800 CPU-seconds. It keeps its 8 threads and its pool's first cores to the end.
It runs all its 650 seeds again with new numbers while any branch is unreached. How many such rounds it takes today was not found out. Smaller rounds would save time, but run fewer seeds.

We guessed that tests in real time are starved because they share the runner's session with the simulations. A busy thread in such a session got 0.5 to 0.8 of a core beside four other sessions, and 0.36 in its own, on Linux 7.3. So they stay there.

Once `SimulationTest` no longer waited for [a branch that only a bug had reached](replaced-tests.md#checks-that-are-looser-than-they-were), it took 673 s, and the whole run 1,161.

## A trap

Failsafe 3.6.1 ignores `-DskipTests`, so a build for lint alone ran every process test. The root POM now passes the property on.
