# Finding actors and taking backups while a region is away

## Existing actors with no leader of the directory

A region that has never seen an actor asks a replica of the directory. One that has restarted answers nothing until a leader has brought it up to date, and one that lags may not know the name. The call then waited for a claim, and was refused.

| option | why, or why not |
| --- | --- |
| Let a restarted replica give hints from its disk | A hint cannot fork an actor, but a node with an old disk is to catch up before it answers. Nor would it help a replica that lags. Not built. |
| Ask every region at each first use | Each new name would cost a read in every other region's store. Not built. |
| **Ask the regions once the directory is 800 ms late, or has long been silent** | Chosen. A region answers only from a stored record, with the hint that it already gives after a move. |

Calls of new names were refused at once after 3 s of silence. They now wait 600 ms for the regions, if any is within reach. Only the first question holds them,
since an attempt that is still held at its client's deadline ends in doubt instead of refused.

## A backup

It began by holding the letters of every shard of every region, and retried for a minute. With a region away it said nothing for 68 to 104 s, kept the others' letters waiting, and failed.

It now calls the roll first, with a request to every shard that holds nothing. A region that answers none for 5 s is left out, and the manifest says so, as it does for `--region`.
So a restore already knows that such a backup is not whole. Asking one host would be quicker, but hosts answer while their store is down.

A region that falls silent for 5 s later ends the try. The others' letters are released region by region, and the next try calls the roll again.
The price is that an outage of over 10 s or so now gives a partial backup, where one of under a minute gave a whole one. Naming every region with `--region` still waits.

Three regions of one node, one cut off: the command named it, and ended with code 3 after 15.8 s on a busy machine.
