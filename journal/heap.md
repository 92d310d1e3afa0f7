# Code that exhausts the heap

## The problem

Nodes ran with `-XX:+ExitOnOutOfMemoryError`. One call that asked for a huge array ended its owner, was retried at the next
owner, and ended that too. A reminder that filled the heap did the same with no caller at all. The option ends the JVM
before the error is thrown, so nothing can catch it. It had to go, and something had to take over what it did well.

## What is there now

A greedy run is [stopped](runaway-code.md) like one that spins, and so is undone and rejected. Four things notice it.

| What the code does | What stops it |
| --- | --- |
| asks for an array of over a quarter of the heap | A check that is woven in before each `new` of an array. |
| keeps half of the free heap | The watchdog. The run's own thread must have allocated that much, and the old generation must have grown by as much. |
| fills the heap between two ticks | Its own loop. A softly held reserve (a sixteenth of the heap, and at most 64 MiB) is the last thing that the JVM gives up before it throws. Once it is gone, each turn of a woven loop judges its run. |
| meets or throws an `OutOfMemoryError`, or overflows its stack | The guard around the run. A woven `catch` block cannot swallow a lack of memory either. |

If a run meets the error while the heap is full, and has itself taken little, it is innocent. A stop would reject it for good,
so the node ends instead, with code 3, and the call is retried elsewhere. `OutOfMemoryExit` also ends the node when such an
error is logged or kills a thread, and when the reserve cannot be renewed for three seconds.

The error must never become an ordinary verdict, since another node would not have met it. At first it could, which we found by reading:
`LiveState` caught everything, and a future keeps what its callbacks throw. Now `LiveState` lets a bare error through, which ends the
node or at least the shard's epoch. The guard looks among the causes of what a run throws, and of what a task's future fails with.
A task that fails with the error outside any run is left in doubt. And a node that ends first has the region quarantine each run that
it had stopped for memory and that had not ended. It waits 300 ms for that message to leave.

## What was tried, and failed

- **Only catching the error.** The JVM collects the whole heap before it refuses an array. With half of the heap alive, that
  stopped every thread for 133 to 271 ms at 256 MiB, and for 963 to 1,228 ms at 2 GiB. Hence the check ahead of `new`.
- **Only the watchdog.** On a busy machine, with a tick of 20 ms, two tests of three lost a node of 256 MiB. In the log that I
  read, the watchdog had said nothing. A judgement that must come in time has to be made on the thread that allocates.
- **Believing the size of the old generation.** After a stopped run it is full of garbage, and 1 honest run of 5 that only made
  garbage was rejected. Now a collection comes before the heap is called full.
- **Believing its growth.** A large array is born in the old generation. A run that made 20 copies of 16 MiB and kept one was stopped 23 times of 30
  on a heap of 512 MiB, and 10 times on 1 GiB. Now the growth must also have outlasted the latest collection.
- **Letting a stopped run clean up.** Checks used to pass for some ticks after the first throw. A loop that caught the stop
  used that time to fill the heap, and ended nodes. A run that is stopped for memory gets no such time.
- **Linking the forced stop when it is first needed.** That takes about 30 ms, but when a loop inside the JDK had already filled the heap, those were spread
  between three whole collections. The call took 2 s and was left in doubt, which failed `HeapIT` once, and 3 of 29 trials by hand. Now the native calls are linked as the
  watchdog starts, and force begins in the same tick as the stop. None of 32 trials then failed, and the slowest took 0.68 s. That is too few to show that the race is gone.

After the first four changes, 35 calls on three clusters (25 greedy, and 10 that made 320 MB of garbage each) cost no node and rejected no honest call.

## What is left

- **A slow leak is not stopped.** The JVM tells who allocates, but not who keeps. A leak into a static field ends a node, whose
  log [names the field](bugs/E24-a-static-leak-names-nobody.md). The next owner starts with an empty field, and lasts as long again if the calls go on.
- A huge array that the JDK asks for, as `String.repeat` does, still costs those collections.
- A loop that stays inside the JDK is stopped by force, which races with the loop. If it loses, the node ends. Its last message, which has
  the method quarantined, needs a little memory and a running thread; without them the next owner runs the same race.
- An honest run that makes garbage of half the free heap, just while another thread fills the heap, is stopped with it.
- Work under `TaskContext.blocking` is measured [only by samples](bugs/E221-a-tasks-work-ended-node-after-node.md).
