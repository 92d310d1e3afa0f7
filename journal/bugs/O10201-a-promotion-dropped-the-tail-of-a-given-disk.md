# O10201. A promotion dropped the last updates of a disk that it was given

**Showed** A cut-off region was killed just after an answer, and promoted with `--stopped` and its only disk. The last 16 of 160 confirmed updates were lost, and the command exited with 0. `tern backup --stopped` found them on that disk.

**Cause** The disk was read as far as its commit mark, which the next batch writes. If the mark lay beyond a damaged or slow log, the disk gave nothing. No log was mended from another. Entries were also counted as taken that the takeover then dropped, for lack of another group's.

**Fix** `LeftoverPlan` takes a log's tail where that is safe, and `LeftoverShipping` works out the cut before the fence. An update beyond that cut has the command refused. See [the last copies](../last-copies.md).

**Cost** A store of several groups that dies under load, and leaves one disk of three, is usually refused. It is then restored, or promoted with `--accept-data-loss`. The disks are read twice more, and stay locked until the command ends.

**Test** The seeds of `--kind copies`, and `LeftoverPlanTest`.

**Found by** A test of the operator's tools from outside, on real processes.
