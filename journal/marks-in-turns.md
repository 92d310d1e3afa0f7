# Marks in turns

## The problem

With five regions [the witnesses](witnesses.md) took 6 to 7.6% of all CPU, not counting the batches that they caused. For each shard that was written to, each second had:

| | before | now |
| --- | --- | --- |
| visits to the shard by a round | 10 | 1 |
| notes to each local witness | about 3 | up to 4, from one array |
| answers from each, which visit the shard | about 3 | none while it is busy |
| notes to and from other regions | 8 | 8 |
| batches that only save their marks | up to 4 | about 1 at most |

## The design

`SettledRounds` serves the shards that wait for no witness. Four times a second it tells the region's own witnesses the marks that have moved, and asks for no answer. It repeats each in the next round, in case one is lost. A shard that has gone quiet asks for an answer itself, once a second until it has one.

Each shard has one turn a second, at a phase of the wall clock that all regions share. Their notes then arrive within about 0.1 s of each other, and are saved together after that long.
A mark used to leave every 1.0 to 1.1 s and be saved at once, so it is on another region's disk no later than it was. If clocks differ, only the saving is lost.

In one region the witnesses' share of a profile fell from 2.4% to 0.8%, in runs of different days, of which the later had a failover in it. **The share with five regions was not measured again.**

## Not built

| option | why not |
| --- | --- |
| Tell only the lane's newest mark each second, and the others rarely | A store goes back as a whole, so one mark would find it out. But shards open one by one, and the others could confirm old values before that one had asked. |
| Have the store's own sequence stand for each batch's mark | It would save about 1%. But batches that only save others' marks must have none, and the stores would have to tell them apart. |
