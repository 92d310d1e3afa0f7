// The callers who roam between regions, in a process of their own.
import { arrivals, drive, run } from './caller.mjs';
import { haunt } from './ghost.mjs';
import { intrude } from './intruder.mjs';
import { party } from './party.mjs';
import { pipeline } from './pipeline.mjs';
import { trade } from './trade.mjs';
import { watch } from './watcher.mjs';

await drive(
  arrivals(run.partiesPerS, party),
  arrivals(run.watchesPerS, watch),
  arrivals(run.secrets ? 20 : 0, intrude),
  arrivals(run.pipelinesPerS, pipeline),
  arrivals(run.tradesPerS, trade),
  arrivals(run.ghostsPerS, haunt),
);
