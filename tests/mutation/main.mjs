// Plants each bug of ./planted in turn, and says whether a seed or a test catches it. See README.md.
import { spawn } from 'node:child_process';
import { cpSync, existsSync, mkdirSync, mkdtempSync, readFileSync, readdirSync, rmSync, writeFileSync } from 'node:fs';
import { availableParallelism, tmpdir } from 'node:os';
import { basename, join } from 'node:path';
import { parseArgs } from 'node:util';
import { buildIfChanged } from '../runner/build.mjs';
import { ROOT, RUNNER_MODULE, classesNamed, findClasses, javaArguments } from '../runner/classes.mjs';
import { Lane, jdkTool } from '../runner/lane.mjs';

const PLANTED = join(ROOT, 'tests/mutation/planted');
const THREADS_A_BUG = Math.min(4, availableParallelism());
const SEEDS_LIMIT_MS = 60 * 60_000;
const NOT_SOURCES = new Set(['.git', '.tern', 'target', 'node_modules']);
const CLASSES = findClasses();
const COMPILER = join(ROOT, RUNNER_MODULE, 'src/main/java/dev/tern/runner/BatchCompiler.java');
const WORK = mkdtempSync(join(tmpdir(), 'tern-mutants-'));
process.on('exit', () => rmSync(WORK, { recursive: true, force: true }));

/**
 * @typedef {ReturnType<typeof readBug>} Bug
 * @typedef {import('../runner/classes.mjs').TestClass} TestClass
 */

const { values, positionals: wanted } = parseArgs({
  allowPositionals: true,
  options: {
    classpath: { type: 'string' },
    seed: { type: 'string' },
    seeds: { type: 'string' },
    jobs: { type: 'string' },
    'seeds-only': { type: 'boolean' },
    'compile-only': { type: 'boolean' },
  },
});
const { classpath = '', seed: firstSeed = '1', seeds: seedCount = '5000', jobs = availableParallelism() / THREADS_A_BUG } = values;

/**
 * Runs a program to its end, or until its output matches `until`.
 * @param {string} command
 * @param {string[]} args
 * @param {{ cwd?: string, until?: RegExp, limitMs?: number }} options
 * @returns {Promise<{ ok: boolean, output: string }>}
 */
function run(command, args, { cwd = ROOT, until, limitMs }) {
  return new Promise((resolve, reject) => {
    const child = spawn(command, args, { cwd, timeout: limitMs, killSignal: 'SIGKILL' });
    let output = '';
    for (const stream of [child.stdout, child.stderr]) {
      stream.on('data', (chunk) => {
        output = (output + chunk).slice(-1_000_000);
        if (until?.test(output)) child.kill('SIGKILL');
      });
    }
    child.on('error', reject);
    child.on('close', (code) => resolve({ ok: code === 0, output }));
  });
}

function readBug(/** @type {string} */ file) {
  const path = join(PLANTED, file);
  const text = readFileSync(path, 'utf8');
  const header = (/** @type {string} */ name) => text.match(new RegExp(`^${name}: *(.+)$`, 'm'))?.[1];
  return {
    name: basename(file, '.diff'),
    path,
    work: join(WORK, file),
    sources: text.match(/(?<=^\+\+\+ b\/)\S+/gm) ?? [],
    test: header('Test'),
    command: header('Run'),
    harmless: header('Harmless'),
  };
}

const testsOf = (/** @type {Bug} */ { test }) => test?.split(/, */).flatMap((name) => classesNamed(CLASSES, name)) ?? [];

async function applyPatch(/** @type {Bug} */ bug, /** @type {string} */ tree) {
  const { ok, output } = await run('git', ['apply', '--recount', '-C1', bug.path], { cwd: tree });
  if (!ok) throw new Error(output.trim());
}

const messageOf = (/** @type {unknown} */ error) => (error instanceof Error ? error.message : String(error));

/** Compiles only each bug's patched files, into its folder `classes`. A bug that fails gets a file of `errors`. */
async function compileAll(/** @type {Bug[]} */ all) {
  const patched = [];
  for (const bug of all) {
    const tree = join(bug.work, 'patched');
    mkdirSync(tree, { recursive: true });
    try {
      for (const source of bug.sources) cpSync(join(ROOT, source), join(tree, source));
      await applyPatch(bug, tree);
      patched.push(bug.work);
    } catch (error) {
      writeFileSync(join(bug.work, 'errors'), messageOf(error));
    }
  }
  const { ok, output } = await run(jdkTool('java'), ['-XX:TieredStopAtLevel=1', '-XX:+UseSerialGC', COMPILER, classpath, ...patched], {});
  if (!ok) throw new Error(`the compiler failed:\n${output}`);
}

const SEED_FAILED = /^Seed (\d+) FAILED.*\n *(.*)\n/m;

function simulate(/** @type {string} */ path, /** @type {string} */ seed, /** @type {string} */ seeds) {
  const range = ['--seed', seed, '--seeds', seeds, '--threads', String(THREADS_A_BUG)];
  return run(jdkTool('java'), ['-Xmx4g', '-cp', path, 'dev.tern.cli.Main', 'sim', ...range], {
    until: SEED_FAILED,
    limitMs: SEEDS_LIMIT_MS,
  });
}

async function trySeeds(/** @type {string} */ patchedClasses) {
  const { ok, output } = await simulate(`${patchedClasses}:${classpath}`, firstSeed, seedCount);
  if (ok) return undefined;
  const [, seed, reason = ''] = output.match(SEED_FAILED) ?? [];
  if (!seed) throw new Error(`the simulator ended without a verdict:\n${output.slice(-1000)}`);
  const unpatched = await simulate(classpath, seed, '1');
  if (!unpatched.ok) throw new Error(`seed ${seed} fails without the bug too; mend that first`);
  return `seed ${seed}: ${reason.slice(0, 100)}`;
}

async function fails(/** @type {TestClass} */ test, /** @type {string} */ work, /** @type {string[]} */ firstOnClasspath) {
  const command = [jdkTool('java'), `-Dtern.endAtFirstFailure=${test.virtual}`, ...javaArguments(test, firstOnClasspath)];
  const job = { ...test, cwd: join(ROOT, test.module), command, freshJvm: true };
  const { failed, trouble } = await new Lane().run(job, join(work, 'test.log'));
  if (trouble) throw new Error(`${test.name} gave no verdict: ${trouble}`);
  return failed > 0;
}

/** @type {Map<string, Promise<boolean>>} */
const failsUnpatched = new Map();

/** The patched files alone are not enough if other classes inline their constants, or are generated by them. */
async function failsWhenAllIsRebuilt(/** @type {Bug} */ bug, /** @type {TestClass} */ test, /** @type {string} */ work) {
  const tree = join(work, test.selector);
  cpSync(ROOT, tree, { recursive: true, filter: (path) => !NOT_SOURCES.has(basename(path)) });
  await applyPatch(bug, tree);
  const { ok, output } = await run('./tern', ['test', test.selector], { cwd: tree });
  if (!ok && !/^FAILED \S+: \d+ of its tests/m.test(output)) throw new Error(`${test.name} gave no verdict:\n${output.slice(-1000)}`);
  return !ok;
}

async function tryTests(/** @type {Bug} */ bug, /** @type {string} */ patchedClasses, /** @type {string} */ work) {
  for (const test of testsOf(bug)) {
    if (!(await fails(test, work, [patchedClasses])) && !(await failsWhenAllIsRebuilt(bug, test, work))) continue;
    if (!failsUnpatched.has(test.selector)) failsUnpatched.set(test.selector, fails(test, work, []));
    if (await failsUnpatched.get(test.selector)) throw new Error(`${test.name} fails without the bug too; mend that first`);
    return test.name;
  }
  return undefined;
}

/** @returns {Promise<[outcome: string, detail: string]>} */
async function judge(/** @type {Bug} */ bug) {
  const { work } = bug;
  const [classes, errors] = [join(work, 'classes'), join(work, 'errors')];
  try {
    testsOf(bug);
    if (existsSync(errors)) return ['BROKEN', readFileSync(errors, 'utf8').trim()];
    if (values['compile-only']) return ['compiles', ''];
    if (bug.harmless) return ['harmless', bug.harmless];
    if (!values['seeds-only']) {
      const byTest = await tryTests(bug, classes, work);
      if (byTest) return ['caught', byTest];
      if (bug.command) return ['not run', bug.command];
    }
    const bySeed = await trySeeds(classes);
    return bySeed ? ['caught', bySeed] : ['MISSED', ''];
  } catch (error) {
    return ['BROKEN', messageOf(error)];
  } finally {
    rmSync(work, { recursive: true, force: true });
  }
}

const bugs = readdirSync(PLANTED)
  .filter((file) => file.endsWith('.diff'))
  .filter((file) => wanted.length === 0 || wanted.some((start) => file.startsWith(start)))
  .sort()
  .map(readBug)
  // Seeds can take far longer than a test, so those bugs go first.
  .sort((a, b) => Number(Boolean(a.test)) - Number(Boolean(b.test)));
if (bugs.length === 0) throw new Error(`no planted bug has a name that starts with ${wanted.join(' or ')}`);
if (!values['compile-only'] && !values['seeds-only']) buildIfChanged(bugs.flatMap(testsOf).map(({ module }) => module));

await compileAll(bugs);

/** @type {Map<string, number>} */
const tally = new Map();
async function work() {
  for (let bug = bugs.shift(); bug; bug = bugs.shift()) {
    const startMs = Date.now();
    const [outcome, detail] = await judge(bug);
    tally.set(outcome, (tally.get(outcome) ?? 0) + 1);
    const took = `${Math.round((Date.now() - startMs) / 1000)} s`;
    if (outcome !== 'compiles') console.log(`${outcome.padEnd(9)} ${bug.name.padEnd(44)} ${took.padStart(6)}  ${detail}`);
  }
}
await Promise.all(Array.from({ length: Math.max(1, Math.floor(Number(jobs))) }, work));
console.log([...tally].map(([outcome, count]) => `${count} ${outcome}`).join(', '));
process.exitCode = tally.has('MISSED') || tally.has('BROKEN') ? 1 : 0;
