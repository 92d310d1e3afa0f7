// Calls that come after the load has settled, each aimed at one moment of a fault. They are recorded
// like any others, so the checks of safety judge them. The checks of service pass over them.
import { Client, isFinal, sleep } from './client.mjs';
import { readJson } from './run.mjs';

const WRITERS_A_REGION = 48;
const WRITE_FOR_MS = 2000;
const ACTORS_TO_READ = 48;
const TRIES = 12;

function open(folder) {
  const run = readJson(`${folder}/run.json`);
  return { run, client: new Client(run, `${folder}/witness.ndjson`) };
}

const counter = (run, name) => ({ type: 'Counter', key: `${run.id}-witness-${name}`, witness: true });

/**
 * Writes without a pause in every region while `cutPower` runs. An update that is answered before
 * it is durable can be lost only in the milliseconds after that answer.
 */
export async function writeThroughPowerCut(folder, regions, cutPower) {
  const { run, client } = open(folder);
  let powered = true;
  const write = async (region, call) => {
    for (let serial = 0; powered; serial++) {
      const answer = await client.attempt(region, { ...call, op: 'write', id: `w.${serial}` });
      if (!isFinal(answer)) await sleep(100);
    }
  };
  const writers = regions.flatMap((region) =>
    Array.from({ length: WRITERS_A_REGION }, (_, i) => write(region, counter(run, `${region}-${i}`))));
  await sleep(WRITE_FOR_MS);
  await cutPower().finally(() => (powered = false));
  await Promise.all(writers);
  client.flush();
}

/**
 * Has `depose` cut the node `stale` off or pause it, writes through the node `fresh`, and then
 * reads through `stale`, which may still believe that it hosts some of these actors. `restore`
 * runs while the reads are under way.
 */
export async function readFromDeposedHost(folder, region, { stale, fresh, depose, restore }) {
  const { run, client } = open(folder);
  const actors = Array.from({ length: ACTORS_TO_READ }, (_, i) => counter(run, `${stale}-${i}-read`));
  const insist = async (call, node) => {
    for (let tries = 0; tries < TRIES; tries++, await sleep(50)) {
      if (isFinal(await client.attempt(region, { ...call, ...(tries && { retry: true }) }, node))) return;
    }
  };
  await Promise.all(actors.map((actor) => insist({ ...actor, op: 'write', id: 'w.0' }, fresh)));
  await Promise.all(actors.map((actor) => insist({ ...actor, op: 'read' }, stale)));
  await depose();
  const reads = [];
  await Promise.all(actors.map(async (actor) => {
    await insist({ ...actor, op: 'write', id: 'w.1' }, fresh);
    reads.push(client.attempt(region, { ...actor, op: 'read', deposed: true }, stale));
  }));
  await sleep(200);
  await restore();
  await Promise.all(reads);
  client.flush();
}
