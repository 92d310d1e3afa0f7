// The callers who roam between regions, in a process of their own.
import { arrivals, drive, run } from './caller.mjs';
import { intrude } from './intruder.mjs';
import { party } from './party.mjs';
import { watch } from './watcher.mjs';

await drive(arrivals(run.partiesPerS, party), arrivals(run.watchesPerS, watch), arrivals(run.secrets ? 20 : 0, intrude));
