// A run's folder: run.json, one record for each process of callers, read-back.ndjson and faults.json.
import { fork } from 'node:child_process';
import { once } from 'node:events';
import fs from 'node:fs';
import os from 'node:os';
import readline from 'node:readline';
import { watchCores } from './busy-cores.mjs';
import { exchange, monotonicMs, sleep } from './client.mjs';

export const readJson = (path) => JSON.parse(fs.readFileSync(path));
export const writeJson = (path, value) => fs.writeFileSync(path, `${JSON.stringify(value, null, 1)}\n`);

export async function readRecords(folder) {
  const records = [];
  for (const name of fs.readdirSync(folder).filter((file) => file.endsWith('.ndjson'))) {
    const lines = readline.createInterface({ input: fs.createReadStream(`${folder}/${name}`) });
    await once(lines.on('line', (line) => records.push(JSON.parse(line))), 'close');
  }
  return records;
}

/** Sums the counters that the audit reads, over the nodes that answer. */
export async function readCounters(run) {
  const sums = { handover_started: 0, checksum_mismatch: 0, shard_crashed: 0 };
  const pages = run.regions.flatMap(({ nodes }) => nodes.map((n) => exchange(`${n.http}/metrics`)));
  for (const { text = '' } of await Promise.all(pages)) {
    for (const [, name, value] of text.matchAll(/^tern_host_(\w+)_total\S* (\S+)$/gm)) {
      if (name in sums) sums[name] += Number(value);
    }
  }
  return sums;
}

/** The treasury outlives a run, so its gold is counted from here. */
async function readCrownGold({ regions }) {
  for (let tries = 0; tries < 30; tries++, await sleep(1000)) {
    const { code, text } = await exchange(`${regions[0].nodes[0].http}/v1/actors/Treasury/crown/gold`, 'POST');
    if (code === 200) return JSON.parse(text).result;
  }
  throw new Error('the treasury does not answer; start the cluster, with the Lanternfall sample, first');
}

/** Starts the callers. `stop` ends the load, and returns once every open call has been settled. */
export async function startLoad(folder, settings) {
  fs.mkdirSync(folder, { recursive: true });
  if (fs.existsSync(`${folder}/run.json`)) throw new Error(`${folder} holds a run; name another folder`);
  const run = { ...settings, id: Date.now().toString(36), cores: os.availableParallelism(), loads: [] };
  run.countersBefore = await readCounters(run);
  run.crownGoldBefore = await readCrownGold(run);
  Object.assign(run, { originMs: monotonicMs(), originUnixMs: Date.now() });
  writeJson(`${folder}/run.json`, run);
  const start = (program, name) => fork(new URL(program, import.meta.url), [folder, name]);
  const callers = [...run.regions.map(({ name }) => start('region.mjs', name)), start('guests.mjs', 'guests')];
  const exits = Promise.all(callers.map((caller) => once(caller, 'exit')));
  const sampler = setInterval(() => run.loads.push(Math.round(os.loadavg()[0])), 5000).unref();
  const nowMs = () => monotonicMs() - run.originMs;
  const busySpans = watchCores(nowMs);
  async function stop() {
    run.stopMs = nowMs();
    callers.forEach((caller) => caller.send('stop'));
    if ((await exits).some(([code]) => code !== 0)) throw new Error('a caller crashed, so the run is void');
    clearInterval(sampler);
    run.busy = busySpans();
    run.settledMs = nowMs();
    run.countersAfter = await readCounters(run);
    writeJson(`${folder}/run.json`, run);
  }
  return { nowMs, stop };
}
