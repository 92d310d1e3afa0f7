// Whatever goes wrong in a job must count as a failure.
import assert from 'node:assert/strict';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { setTimeout as sleep } from 'node:timers/promises';
import { classesNamed, findClasses } from './classes.mjs';
import { Lane } from './lane.mjs';
import { NO_CORES, lanesOf, split } from './machine.mjs';
import { Pool } from './pool.mjs';
import { freeBasePort } from './ports.mjs';

async function run(script, more = {}) {
  const cwd = mkdtempSync(join(tmpdir(), 'tern-runner-'));
  const lane = new Lane();
  try {
    const { passed, failed, skipped } = await lane.run({ name: 'job', cwd, command: ['sh', '-c', script], ...more }, join(cwd, 'log'));
    return { counts: [passed, failed, skipped], log: readFileSync(join(cwd, 'log'), 'utf8') };
  } finally {
    await lane.close();
    rmSync(cwd, { recursive: true });
  }
}

const ofClass = async (script, more) => (await run(script, { selector: 'SomeTest', ...more })).counts;
const worker = (passed, failed) => `while read name; do echo 'JUnitWorker: ${passed} passed, ${failed} failed, 0 skipped'; done`;

test('a class has the counts that its worker gives', async () => assert.deepEqual(await ofClass(worker(3, 2)), [3, 2, 0]));
test('a class with no tests fails', async () => assert.deepEqual(await ofClass(worker(0, 0)), [0, 1, 0]));
test('a JVM that exits with 0 in a test fails', async () => assert.deepEqual(await ofClass('exit 0'), [0, 1, 0]));
test('a JVM that crashes fails', async () => assert.deepEqual(await ofClass('kill -9 $$'), [0, 1, 0]));
test('a program that is missing fails', async () => assert.deepEqual(await ofClass('', { command: ['/no/java'] }), [0, 1, 0]));
test('a hang fails', async () => assert.deepEqual((await run('exec sleep 60', { limitMs: 100 })).counts, [0, 1, 0]));

test('a command fails by its exit code, whatever it has counted', async () => {
  assert.deepEqual(await run('echo "# pass 4"; exit 2'), { counts: [4, 1, 0], log: '# pass 4\n' });
});

test('a name that matches no class is an error', () => {
  assert.equal(classesNamed(findClasses(), 'Layering*')[0].module, 'tools/cli');
  assert.throws(() => classesNamed(findClasses(), 'Layering'), /no test class is named Layering/);
});

const machine = (cores, gib) => ({ cores, bytes: gib * 2 ** 30, cpus: [...Array(cores).keys()] });

test('a small machine runs one cluster at a time, and a large one keeps the pools apart', () => {
  assert.equal(split(machine(2, 24)), undefined);
  assert.deepEqual(lanesOf(machine(2, 24), 'real'), { least: 1, most: 1 });
  assert.deepEqual(lanesOf(machine(32, 8), 'real'), { least: 1, most: 1 });
  assert.deepEqual(split(machine(32, 128)).flatMap(({ cpus }) => cpus), machine(32, 128).cpus);
});

test('a pool with no cores waits for those of another, and every job is run once, longest first', async () => {
  const jobs = (...seconds) => seconds.map((expectedS) => ({ name: `${expectedS}`, expectedS, cwd: '.', command: [] }));
  const pools = [new Pool(jobs(20, 40), 'real', NO_CORES), new Pool([], 'virtual', NO_CORES), new Pool(jobs(1, 30), 'lone', machine(2, 24))];
  const seen = [];
  await Pool.drainAll(pools, async (_, { name }, prefix) => {
    seen.push(`${name} on ${prefix.at(-1)}`);
    await sleep(10);
    seen.push('ended');
  });
  assert.deepEqual(seen, [30, 1, 40, 20].flatMap((name) => [`${name} on 0,1`, 'ended']));
});

test('a class is split only if its cases share nothing', () => {
  const mostParts = (name) => classesNamed(findClasses(), name)[0].mostParts;
  assert.ok(mostParts('EmptyDisksIT') > 1);
  assert.equal(mostParts('FiveRegionsIT'), 1);
});

test('no block of ports is given out twice', async () => {
  const bases = [];
  for (let i = 0; i < 25; i++) bases.push(await freeBasePort());
  assert.equal(new Set(bases).size, bases.length);
});
