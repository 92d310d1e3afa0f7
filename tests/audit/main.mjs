// The command line of the audit. See README.md.
import fs from 'node:fs';
import os from 'node:os';
import { parseArgs } from 'node:util';
import { freeBasePort } from '../runner/ports.mjs';
import { judge } from './check/verdict.mjs';
import { buildApp, buildLargeLog, buildTraps } from './faults/app.mjs';
import { LocalCluster } from './faults/local-cluster.mjs';
import { Postgres } from './faults/postgres.mjs';
import { SCENARIOS } from './faults/scenarios.mjs';
import { sleep, useSecrets } from './record/client.mjs';
import { readBack, readRestored } from './record/read-back.mjs';
import { readJson, startLoad, writeJson } from './record/run.mjs';
import { readFromDeposedHost, writeThroughPowerCut } from './record/witness.mjs';

const USAGE = `Usage: tern audit [SCENARIO...] [--quick] [--base-port P] [--out FOLDER]
Records what clients send and get back while a local cluster fails, and checks every promise.
Scenarios (default: all): ${Object.keys(SCENARIOS).join(', ')}.
--quick runs the first, and fails only on safety, on progress, and on a late answer with cores to spare.

For a cluster that you run and break yourself, in this order:
  tern audit record --out FOLDER --cluster FILE --seconds N
                    [--calls-per-s N] [--crowd-per-s N] [--least-crowd N] [--heir LEAVER=HEIR]
  tern audit read-back --out FOLDER
  tern audit check --out FOLDER`;

const text = { type: 'string' };
const { values: options, positionals: words } = parseArgs({
  allowPositionals: true,
  options: {
    help: { type: 'boolean', short: 'h' }, quick: { type: 'boolean' }, 'base-port': text, out: text,
    cluster: text, seconds: text, 'calls-per-s': text, 'crowd-per-s': text, 'least-crowd': text, heir: text,
  },
});
const LOAD = { callsPerS: 400, crowdPerS: 50, partiesPerS: 6, watchesPerS: 3 };

/** A region that joins later is called from the start, at the HTTP ports that it will be given. */
function withJoiner(regions, name, basePort) {
  const first = basePort + regions.flatMap(({ nodes }) => nodes).length;
  const nodes = [0, 1, 2].map((i) => ({ name: `${name}-${i + 1}`, http: `http://127.0.0.1:${first + i}` }));
  return [...regions, { name, nodes }];
}

/** Loses one region and restores it to an heir; then loses everything, and founds a new cluster. */
async function rehearseDisasters(folder, cluster, lost, shape) {
  await cluster.tern('standby', 'off'); // A region that can be promoted cannot be declared lost.
  await cluster.kill(...cluster.names(lost));
  await cluster.tern('lose', lost, '--accept-data-loss');
  await cluster.tern('restore', '--heir', cluster.regions()[0].name, '--from', cluster.backupFolder);
  await readRestored(folder, { what: `after the loss of ${lost}`, ...cluster.backup, lost });
  cluster.destroy();
  const successor = new LocalCluster(`${folder}/successor`);
  process.on('exit', () => successor.destroy());
  try {
    await successor.tern('up', ...shape, '--restore', cluster.backupFolder);
    await readRestored(folder, { what: 'in a new cluster', ...cluster.backup });
  } finally {
    successor.destroy();
  }
}

/**
 * Isolates one node and then pauses another, and reads from each after it has been replaced. This
 * waits for the load to end: a host whose own commits have stalled refuses reads for that reason alone.
 */
async function deposeHosts(folder, cluster) {
  const region = cluster.regions()[0].name;
  const called = readJson(`${folder}/run.json`).regions.find(({ name }) => name === region).nodes;
  const [isolated, fresh, paused] = cluster.names(region).filter((name) => called.some((node) => node.name === name));
  if (!paused) return;
  await readFromDeposedHost(folder, region, {
    stale: isolated,
    fresh,
    depose: () => cluster.fault('isolate', isolated),
    restore: () => cluster.fault('isolate', '--end', isolated),
  });
  await cluster.awaitReady(isolated);
  await readFromDeposedHost(folder, region, {
    stale: paused,
    fresh,
    depose: () => cluster.signal('SIGSTOP', paused),
    restore: () => cluster.signal('SIGCONT', paused),
  });
  await cluster.awaitReady(paused);
}

async function runScenario(name, folder) {
  const { regions: count, nodes = 3, joins, secure, postgres, loses, traps, heapMib, prepare, play, afterwards, ...settings } = SCENARIOS[name];
  const basePort = Number(options['base-port'] ?? (await freeBasePort(2)));
  const cluster = new LocalCluster(`${folder}/cluster`);
  if (postgres) cluster.postgres = new Postgres(basePort + 100);
  const destroy = () => (cluster.destroy(), cluster.postgres?.destroy());
  const survive = (work) => work.catch((error) => cluster.mishaps.push(error.message.trim()));
  process.on('exit', destroy);
  console.log(`${name}:`);
  const size = ['--loops', 1, '--heap-mib', heapMib ?? (name === 'quick' ? 384 : 1024)];
  const shape = ['--regions', count, '--nodes', nodes, '--base-port', basePort, ...size];
  if (settings.tradesPerS) shape.push('--app', await buildApp(cluster, 'first'));
  if (settings.largeLogs) shape.push('--app', await buildLargeLog(cluster));
  if (traps) shape.push(...(await buildTraps(cluster)));
  await cluster.tern('up', ...shape, '--fault-shim', ...(secure ? ['--secure'] : []), ...(postgres ? ['--postgres', cluster.postgres.url] : []));
  const secrets = secure && (await cluster.secrets());
  useSecrets(secrets);
  await prepare?.(cluster);

  const regions = joins ? withJoiner(cluster.regions(), joins, basePort) : cluster.regions();
  const load = await startLoad(folder, { ...LOAD, ...settings, regions, secrets });
  cluster.nowMs = load.nowMs;
  await sleep(name === 'quick' ? 8000 : 15_000);
  await survive(play(cluster));
  await sleep(name === 'quick' ? 12_000 : 20_000);
  await load.stop();
  await survive(deposeHosts(folder, cluster));
  const names = cluster.regions().map((region) => region.name);
  await survive(cluster.cutAllPower((cut) => writeThroughPowerCut(folder, names, cut)));
  await readBack(folder);
  if (loses) await survive(rehearseDisasters(folder, cluster, loses, shape));
  if (afterwards) await survive(afterwards(cluster, folder, shape));
  process.off('exit', destroy);
  destroy();

  fs.writeFileSync(`${folder}/operator.ndjson`, cluster.observations.map((seen) => `${JSON.stringify(seen)}\n`).join(''));
  writeJson(`${folder}/faults.json`, withAbsences(cluster.faults, regions, joins, settings.heirs));
  return judge(folder, { timed: !options.quick, mishaps: cluster.mishaps });
}

function withAbsences(faults, regions, joins, heirs = {}) {
  const absence = (region, startMs, endMs) => {
    const nodes = regions.find(({ name }) => name === region).nodes.map(({ name }) => name);
    return { what: `absence of ${region}`, nodes, silent: true, absent: true, startMs, endMs };
  };
  const startOf = (what) => faults.find((fault) => fault.what === what)?.startMs ?? 1e12;
  const leavers = Object.keys(heirs).map((region) => absence(region, startOf(`leave ${region}`), 1e12));
  return [...faults, ...leavers, ...(joins ? [absence(joins, 0, startOf(`join ${joins}`))] : [])];
}

async function runScenarios(names) {
  const root = options.out ?? fs.mkdtempSync(`${os.tmpdir()}/tern-audit-`);
  const failed = [];
  for (const name of names) if (!(await runScenario(name, `${root}/${name}`))) failed.push(name);
  if (!failed.length && !options.out) fs.rmSync(root, { recursive: true });
  console.log(failed.length ? `The audit failed: ${failed.join(', ')}.` : 'The audit passed.');
  return failed.length === 0;
}

async function record() {
  const load = await startLoad(options.out, {
    ...LOAD,
    regions: readJson(options.cluster).regions,
    callsPerS: Number(options['calls-per-s'] ?? LOAD.callsPerS),
    crowdPerS: Number(options['crowd-per-s'] ?? LOAD.crowdPerS),
    leastCrowd: Number(options['least-crowd'] ?? 0),
    heirs: Object.fromEntries(options.heir ? [options.heir.split('=')] : []),
  });
  await sleep(options.seconds * 1000);
  await load.stop();
}

function dispatch() {
  const [first] = words;
  if (options.help) return console.log(USAGE);
  if (first === 'record' && options.out && options.cluster && options.seconds) return record();
  if (first === 'read-back' && options.out) return readBack(options.out);
  if (first === 'check' && options.out) return judge(options.out);
  if (words.every((word) => word in SCENARIOS)) {
    return runScenarios(words.length ? words : options.quick ? ['quick'] : Object.keys(SCENARIOS));
  }
  console.error(USAGE);
  process.exit(2);
}

for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(130));
process.exit((await dispatch()) === false ? 1 : 0);
