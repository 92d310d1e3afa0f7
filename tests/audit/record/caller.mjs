// What every process of callers shares. Arrivals are open-loop: a slow cluster gets no relief.
// The parent says when to stop; every open question is then pursued to its end.
import fs from 'node:fs';
import { Client, sleep } from './client.mjs';

const SETTLE_MS = 120_000;
const SLOTS = 30;
export const KEY_LIFE_MS = 20_000;

const [folder, name] = process.argv.slice(2);
export const run = JSON.parse(fs.readFileSync(`${folder}/run.json`));
export const client = new Client(run, `${folder}/${name}.ndjson`);
export const regions = run.regions.map((region) => region.name);

let giveUpMs = Infinity;
let open = 0;

export const chance = (share) => Math.random() < share;
export const below = (bound) => Math.floor(Math.random() * bound);
export const oneOf = (items) => items[below(items.length)];
export const loading = () => giveUpMs === Infinity;
export const patient = () => client.nowMs() < giveUpMs;
export const backOff = (tries) => sleep(Math.min(4000, 250 * 2 ** tries) * (0.5 + Math.random()));
export const launch = (work) => (open++, work.finally(() => open--));

/** {heir, atMs}, once the scenario has seen the region's leave end. */
export function leaveOf(region) {
  const file = `${folder}/left-${region}.json`;
  return fs.existsSync(file) ? JSON.parse(fs.readFileSync(file)) : undefined;
}

/** Keys are replaced in turn, so that claims never stop and whole lists stay cheap to record. */
export function rollingKey(prefix) {
  const slot = below(SLOTS);
  const age = Math.floor(client.nowMs() / KEY_LIFE_MS + slot / SLOTS);
  return `${run.id}-${prefix}${slot}-${age}`;
}

/** Returns a step for `drive`, which launches `work` at random times, so often on average. */
export function arrivals(perS, work) {
  let dueMs = client.nowMs();
  return (nowMs) => {
    for (; perS > 0 && dueMs < nowMs; dueMs -= (Math.log(1 - Math.random()) * 1000) / perS) launch(work());
  };
}

/** Runs the steps every few milliseconds until told to stop, and exits once nothing is open. */
export async function drive(...steps) {
  let tickMs = client.nowMs();
  process.on('message', () => (giveUpMs = client.nowMs() + SETTLE_MS));
  process.on('disconnect', () => process.exit(1));
  while (loading() || open > 0) {
    await sleep(5);
    const nowMs = client.nowMs();
    if (nowMs - tickMs > 100) client.note({ op: 'stall', region: name, startMs: tickMs, endMs: nowMs });
    tickMs = nowMs;
    if (loading()) steps.forEach((step) => step(nowMs));
  }
  client.flush();
  process.exit(0);
}
