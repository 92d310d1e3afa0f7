// Whatever goes wrong in a job must count as a failure.
import assert from 'node:assert/strict';
import { mkdtempSync, readFileSync, rmSync } from 'node:fs';
import { tmpdir } from 'node:os';
import { join } from 'node:path';
import { test } from 'node:test';
import { classesNamed, findClasses } from './classes.mjs';
import { Lane } from './lane.mjs';
import { lanesOf, split } from './machine.mjs';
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

test('a small machine runs one cluster at a time, and a large one keeps the pools apart', () => {
  const machine = (cores, gib) => ({ cores, bytes: gib * 2 ** 30, cpus: [...Array(cores).keys()] });
  assert.equal(split(machine(2, 24)), undefined);
  assert.equal(lanesOf(machine(2, 24), false), 1);
  assert.equal(lanesOf(machine(32, 8), false), 1);
  assert.deepEqual(split(machine(32, 128)).flatMap(({ cpus }) => cpus), machine(32, 128).cpus);
});

test('no block of ports is given out twice', async () => {
  const bases = [];
  for (let i = 0; i < 25; i++) bases.push(await freeBasePort());
  assert.equal(new Set(bases).size, bases.length);
});
