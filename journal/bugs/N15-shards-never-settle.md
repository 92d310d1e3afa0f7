# N15. Shards never settle on machines that are starved in spells

**Open** until a run at full size shows otherwise.

**Found by** the runs of the peak at full size.

**Showed** 35 shards moved each second in the second run, and 6 in the third. Their actors went cold, so up to 98,000 were loaded a second. Nothing was lost.

**Cause** A node that lagged was emptied at once, though most spells end in 10 to 30 s, and a player calls once in 35.

**Done so far** A node's quiet shards leave only once its lag has added up to more than a move costs, and a busy shard waits longer after each move. [Replayed lags](../slow-machines.md#moving-less) then gave 0.9 moves a second, where they had given 6.2.

**Left** The later runs at full size did not record their moves. Never moving quiet shards was weighed and not built: by the same replay it loses 3.8% of calls against 3.5%, and it would leave a node that is really in trouble full.

**Test** `SlowMachineTest` holds that a mild spell moves only the hot shard, and that a wavering lag moves each shard once. No case shows what is left.

**At full size** In [the sixth run](../where-time-goes.md#the-sixth-run), 3.8 shards moved a second from 60 to 120 s, those between a node's loops included. Only 7% of the CPU was stolen there, so that settles little.
