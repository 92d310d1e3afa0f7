# X222. The example fence could exit with 0 while a node ran

**Showed** By reading, and then against a stand-in for `aws`. An instance that was off when `deploy/fence/ec2.sh` listed them, and started while it waited for the others, was left running.
A node that starts beside running ones learns from them that the region may confirm, so this can outlast the fence.

**Cause** The script listed the running instances once.

**Fix** It stops and lists them until none runs.

**Test** `CommandFenceTest#theExampleAlsoStopsAnInstanceThatStartsWhileItWaits` failed before.
