// `./tern test`: builds once, and runs the tests in pools, longest first. See README.md.
import { mkdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { join, relative } from 'node:path';
import { parseArgs } from 'node:util';
import { buildAll, buildIfChanged } from './build.mjs';
import { ROOT, RUNNER_MODULE, classesNamed, findClasses, javaArguments } from './classes.mjs';
import { jdkTool } from './lane.mjs';
import { NO_CORES, WHEN_IDLE, lanesOf, split, thisMachine } from './machine.mjs';
import { Pool } from './pool.mjs';

/**
 * @typedef {import('./lane.mjs').Job & { virtual: boolean, expectedS: number, part?: number }} Job
 * @typedef {import('./lane.mjs').Result & { name: string, seconds: number, log: string }} Outcome
 * @typedef {import('./machine.mjs').Machine} Machine
 * @typedef {import('./machine.mjs').Kind} Kind
 */

const MACHINE = thisMachine();
const SECONDS = new Map(readFileSync(join(ROOT, RUNNER_MODULE, 'seconds.txt'), 'utf8').split('\n')
  .map((line) => line.split(' ')).map(([seconds, name]) => [name, Number(seconds)]));
const expectedS = (/** @type {string} */ name) => SECONDS.get(name) ?? (name.endsWith('IT') ? 60 : 0);

/** @returns {Job} */
const check = (/** @type {string} */ name, /** @type {boolean} */ virtual, /** @type {string} */ script) =>
  ({ name, virtual, expectedS: expectedS(name), cwd: ROOT, command: ['bash', '-c', script] });

/** All that is not a JUnit class. */
const CHECKS = [
  check('format', true, './tern format --check'),
  check('lint-java', true, './tern lint'),
  check('lint-scripts', true, 'cd tests/lint && npm ci --no-audit --no-fund && node main.mjs'),
  check('planted-bugs', true, './tern mutate --compile-only'),
  check('runner', true, 'node --test tests/runner/*.test.mjs'),
  check('audit-checker', true, 'node --test tests/audit/check/*.test.mjs'),
  check('speed-costs', true, 'node --test tools/bench/speed/*.test.mjs'),
  check('promises-self-test', true, './tern promises --self-test'),
  check('typescript', false, 'cd clients/typescript && npm ci --no-audit --no-fund && npm test'),
  check('quick-audit', false, './tern audit --quick'),
];

const USAGE = `Usage: ./tern test                    builds, and runs every test and check
       ./tern test NAME...            only these: SomeTest, SomeIT#aCase, 'Replica*', or one of
                                      ${CHECKS.map(({ name }) => name).join(', ')}
       ./tern test --virtual|--real   only the tests in virtual time, or only the others
       ./tern test MAVEN ARGS         'mvn verify' with these arguments, of which the first starts with '-'`;

/** On two cores, the longest of these gets a part of one. */
const VIRTUAL_TIME_LIMIT_MS = 80 * 60_000;
/** No other cluster runs beside these. The tutorial retries no call, and the audit's callers never catch up once they are starved. */
const RUN_ALONE = new Set(['TutorialIT', 'quick-audit']);
const SLOWEST_SHOWN = 15;
/** A class in real time that takes longer is split by its cases, if it can be. In virtual time, the long ones have threads. */
const PART_S = 150;
/** Old disks name their nodes' ports, so two cases with the same disks cannot run at once. */
const NEVER_SPLIT = new Set(['OldDataIT']);

const kindOf = (/** @type {Job} */ { name, virtual }) => (virtual ? 'virtual' : RUN_ALONE.has(name) ? 'lone' : 'real');

/** @returns {Job[]} */
function partsOf(/** @type {Job} */ job, /** @type {number} */ mostParts) {
  const parts = Math.min(mostParts, Math.ceil(job.expectedS / PART_S), lanesOf(MACHINE, kindOf(job)).least);
  if (job.virtual || NEVER_SPLIT.has(job.name) || parts <= 1) return [job];
  return Array.from({ length: parts }, (_, i) =>
    ({ ...job, part: i + 1, selector: `${job.selector}#${i + 1}/${parts}`, expectedS: job.expectedS / parts }));
}

/**
 * @param {string[]} names
 * @param {(job: { virtual: boolean }) => boolean} inPool
 * @param {(modules: string[]) => void | Promise<void>} build
 * @returns {Promise<Job[]>}
 */
async function prepareJobs(names, inPool, build) {
  const all = findClasses();
  const checks = CHECKS.filter(({ name }) => names.length === 0 || names.includes(name)).filter(inPool);
  const patterns = names.filter((name) => !CHECKS.some((it) => it.name === name));
  const named = names.length === 0 ? all : patterns.flatMap((pattern) => classesNamed(all, pattern));
  const classes = [...new Map(named.filter(inPool).map((it) => [`${it.module} ${it.selector}`, it])).values()];
  if (classes.length + checks.length === 0) throw new Error('no test of that name is in that pool');
  await build(classes.map(({ module }) => module));
  const extraOptions = process.env['TERN_TEST_OPTS']?.split(' ').filter(Boolean) ?? [];
  return [...checks, ...classes.flatMap((it) => {
    const name = all.filter((other) => other.name === it.name).length > 1 ? it.selector : it.selector.replace(/^.*\./, '');
    return partsOf({
      name,
      virtual: it.virtual,
      expectedS: expectedS(name),
      selector: it.selector,
      freshJvm: it.name.endsWith('IT'),
      cwd: join(ROOT, it.module),
      command: [jdkTool('java'), ...extraOptions, ...javaArguments(it)],
    }, it.mostParts);
  })];
}

/** @returns {Pool<Job>[][]} groups of pools that pass their cores on to one another, in order of who gets them first */
function poolsOf(/** @type {Job[]} */ jobs) {
  /** @type {(kind: Kind, machine: Machine, prefix?: string[]) => Pool<Job>} */
  const pool = (kind, machine, prefix) => new Pool(jobs.filter((job) => kindOf(job) === kind), kind, machine, prefix);
  const inTurn = MACHINE.cpus.length === 0 || new Set(jobs.map(({ virtual }) => virtual)).size === 1;
  if (inTurn) return [[pool('virtual', MACHINE), pool('lone', NO_CORES), pool('real', NO_CORES)]];
  const parts = split(MACHINE);
  if (parts) return [[pool('real', NO_CORES), pool('virtual', parts[1]), pool('lone', parts[0])]];
  // Real processes mostly wait, and a small machine has no cores to leave idle meanwhile.
  return [[pool('lone', MACHINE), pool('real', NO_CORES)], [pool('virtual', MACHINE, WHEN_IDLE)]];
}

async function runAll(/** @type {Job[]} */ jobs, /** @type {string} */ logs) {
  /** @type {Outcome[]} */
  const outcomes = [];

  async function run(/** @type {import('./lane.mjs').Lane} */ lane, /** @type {Job} */ job, /** @type {string[]} */ prefix) {
    const title = job.part ? `${job.name}-${job.part}` : job.name;
    const [startMs, log] = [Date.now(), join(logs, `${title}.log`)];
    const result = await lane.run(job.virtual ? { ...job, limitMs: VIRTUAL_TIME_LIMIT_MS } : job, log, prefix);
    const seconds = (Date.now() - startMs) / 1000;
    outcomes.push({ ...result, name: job.name, seconds, log });
    const verdict = result.failed > 0 ? 'FAILED' : 'ok';
    console.log(`${outcomes.length}/${jobs.length} ${verdict} ${title} ${seconds.toFixed(1)} s, at ${Math.round(process.uptime())} s`);
  }

  await Promise.all(poolsOf(jobs).map((group) => Pool.drainAll(group, run)));
  return outcomes;
}

function report(/** @type {Outcome[]} */ outcomes, /** @type {string} */ logs) {
  /** @type {Map<string, number>} */
  const totals = new Map();
  for (const { name, seconds } of outcomes) totals.set(name, (totals.get(name) ?? 0) + seconds);
  const times = [...totals].sort(([, a], [, b]) => b - a).map(([name, seconds]) => `${Math.round(seconds)} ${name}\n`);
  writeFileSync(join(logs, 'seconds.txt'), times.join(''));
  if (times.length > 1) console.log(`\nThe slowest, in seconds:\n${times.slice(0, SLOWEST_SHOWN).join('')}`);
  const failures = outcomes.filter(({ failed }) => failed > 0);
  for (const { name, tail } of failures) {
    const listed = tail.lastIndexOf('\nFailures (');
    const lines = listed >= 0 ? tail.slice(listed + 1).split('\n').slice(0, 60) : tail.split('\n').slice(-60);
    console.log(`\n==== ${name}\n${lines.map((line) => line.slice(0, 400)).join('\n')}`);
  }
  for (const { name, failed, trouble, log } of failures) console.log(`FAILED ${name}: ${trouble ?? `${failed} of its tests`}; see ${relative('.', log)}`);
  const sum = (/** @type {'passed' | 'failed' | 'skipped'} */ kind) => outcomes.reduce((total, it) => total + it[kind], 0);
  console.log(`It took ${Math.round(process.uptime())} s. The logs are in ${relative('.', logs)}.`);
  console.log(`${sum('passed')} passed, ${sum('failed')} failed, ${sum('skipped')} skipped`);
  return failures.length === 0;
}

async function main() {
  const flag = /** @type {const} */ ({ type: 'boolean' });
  const { values, positionals } = parseArgs({ allowPositionals: true, options: { virtual: flag, real: flag, help: flag } });
  if (values.help) {
    console.log(USAGE);
    return true;
  }
  const everything = process.argv.length === 2;
  if (everything) console.log('Building');
  const names = positionals.flatMap((word) => word.split(','));
  const inPool = (/** @type {{ virtual: boolean }} */ { virtual }) => values.virtual === values.real || virtual === Boolean(values.virtual);
  const jobs = await prepareJobs(names, inPool, everything ? buildAll : buildIfChanged);
  const logs = join(ROOT, 'target/test-logs');
  if (everything) rmSync(logs, { recursive: true, force: true });
  mkdirSync(logs, { recursive: true });
  return report(await runAll(jobs, logs), logs);
}

// Anything but a report of no failures is a failure, even an event loop that runs dry.
process.exitCode = 1;
try {
  if (await main()) process.exitCode = 0;
} catch (error) {
  console.error(`tern: ${error instanceof Error ? error.message : error}`);
  process.exit(1);
}
