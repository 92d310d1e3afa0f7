// `./tern test`: builds once, and runs the tests in two pools, longest first. See README.md.
import { mkdirSync, readFileSync, rmSync, writeFileSync } from 'node:fs';
import { join, relative } from 'node:path';
import { parseArgs } from 'node:util';
import { buildAndLintAll, buildIfChanged } from './build.mjs';
import { ROOT, RUNNER_MODULE, classesNamed, findClasses, javaArguments } from './classes.mjs';
import { Lane, jdkTool } from './lane.mjs';
import { WHEN_IDLE, boundTo, lanesOf, split, thisMachine } from './machine.mjs';

/**
 * @typedef {import('./lane.mjs').Job & { virtual: boolean }} Job
 * @typedef {import('./lane.mjs').Result & { name: string, seconds: number, log: string }} Outcome
 * @typedef {import('./machine.mjs').Machine} Machine
 */

/** @returns {Job} */
const check = (/** @type {string} */ name, /** @type {boolean} */ virtual, /** @type {string} */ script) =>
  ({ name, virtual, cwd: ROOT, command: ['bash', '-c', script] });

/** All that is not a JUnit class. */
const CHECKS = [
  check('format', true, './tern format --check'),
  check('lint-scripts', true, 'cd tests/lint && npm ci --no-audit --no-fund && node main.mjs'),
  check('planted-bugs', true, './tern mutate --compile-only'),
  check('runner', true, 'node --test tests/runner/*.test.mjs'),
  check('audit-checker', true, 'node --test tests/audit/check/*.test.mjs'),
  check('promises-self-test', true, './tern promises --self-test'),
  check('typescript', false, 'cd clients/typescript && npm ci --no-audit --no-fund && npm test'),
  check('quick-audit', false, './tern audit --quick'),
];

const USAGE = `Usage: ./tern test                    builds and lints, and runs every test and check
       ./tern test NAME...            only these, with no lint: SomeTest, SomeIT#aCase, 'Replica*', or one of
                                      ${CHECKS.map(({ name }) => name).join(', ')}
       ./tern test --virtual|--real   only the tests in virtual time, or only the others, with no lint
       ./tern test MAVEN ARGS         'mvn verify' with these arguments, of which the first starts with '-'`;

/** A job that is known to be shorter than this goes to a warm JVM, even out of its turn. */
const SHORT_JOB_S = 15;
/** On two cores, the longest of these gets a part of one. */
const VIRTUAL_TIME_LIMIT_MS = 80 * 60_000;
/** No other cluster runs beside these. The tutorial retries no call, and the audit's callers never catch up once they are starved. */
const RUN_ALONE = new Set(['TutorialIT', 'quick-audit']);
const SLOWEST_SHOWN = 15;
const SECONDS = new Map(readFileSync(join(ROOT, RUNNER_MODULE, 'seconds.txt'), 'utf8').split('\n')
  .map((line) => line.split(' ')).map(([seconds, name]) => [name, Number(seconds)]));
const expectedS = (/** @type {Job} */ { name }) => SECONDS.get(name) ?? (name.endsWith('IT') ? 60 : 0);

/**
 * @param {string[]} names
 * @param {(job: { virtual: boolean }) => boolean} inPool
 * @param {(modules: string[]) => void} build
 * @returns {Job[]}
 */
function prepareJobs(names, inPool, build) {
  const all = findClasses();
  const checks = CHECKS.filter(({ name }) => names.length === 0 || names.includes(name)).filter(inPool);
  const patterns = names.filter((name) => !CHECKS.some((it) => it.name === name));
  const named = names.length === 0 ? all : patterns.flatMap((pattern) => classesNamed(all, pattern));
  const classes = [...new Map(named.filter(inPool).map((it) => [`${it.module} ${it.selector}`, it])).values()];
  if (classes.length + checks.length === 0) throw new Error('no test of that name is in that pool');
  build(classes.map(({ module }) => module));
  const extraOptions = process.env['TERN_TEST_OPTS']?.split(' ').filter(Boolean) ?? [];
  return [...checks, ...classes.map((it) => ({
    name: all.filter(({ name }) => name === it.name).length > 1 ? it.selector : it.selector.replace(/^.*\./, ''),
    virtual: it.virtual,
    selector: it.selector,
    freshJvm: it.name.endsWith('IT'),
    cwd: join(ROOT, it.module),
    command: [jdkTool('java'), ...extraOptions, ...javaArguments(it)],
  }))];
}

async function runAll(/** @type {Job[]} */ jobs, /** @type {string} */ logs) {
  /** @type {Outcome[]} */
  const outcomes = [];
  const machine = thisMachine();
  const longestFirst = [...jobs].sort((a, b) => expectedS(b) - expectedS(a));
  const alone = longestFirst.filter((job) => RUN_ALONE.has(job.name));
  const real = longestFirst.filter((job) => !job.virtual && !alone.includes(job));
  const virtual = longestFirst.filter((job) => job.virtual);

  async function run(/** @type {Lane} */ lane, /** @type {Job} */ job, /** @type {string[]} */ prefix) {
    const [startMs, log] = [Date.now(), join(logs, `${job.name}.log`)];
    const result = await lane.run(job.virtual ? { ...job, limitMs: VIRTUAL_TIME_LIMIT_MS } : job, log, prefix);
    const seconds = (Date.now() - startMs) / 1000;
    outcomes.push({ ...result, name: job.name, seconds, log });
    console.log(`${outcomes.length}/${jobs.length} ${result.failed > 0 ? 'FAILED' : 'ok'} ${job.name} ${seconds.toFixed(1)} s`);
  }

  const drain = (/** @type {Job[]} */ queue, /** @type {Machine} */ on, prefix = boundTo(on)) =>
    Promise.all(Array.from({ length: queue === alone ? 1 : lanesOf(on, queue === virtual) }, async () => {
      const lane = new Lane();
      while (queue[0]) {
        const warm = expectedS(queue[0]) < SHORT_JOB_S ? queue.findIndex((job) => lane.isWarmFor(job)) : -1;
        for (const job of queue.splice(Math.max(0, warm), 1)) await run(lane, job, prefix);
      }
      await lane.close();
    }));
  async function inTurn(/** @type {Job[][]} */ queues, /** @type {Machine} */ on) {
    for (const queue of queues) await drain(queue, on);
  }

  const parts = split(machine);
  if (real.length === 0 || virtual.length === 0 || machine.cpus.length === 0) await inTurn([virtual, alone, real], machine);
  // Whichever pool ends first, its cores then help the other.
  else if (parts) await Promise.all([inTurn([alone, real, virtual], parts[0]), inTurn([virtual, real], parts[1])]);
  // Real processes mostly wait, and a small machine has no cores to leave idle meanwhile.
  else await Promise.all([inTurn([alone, real], machine), drain(virtual, machine, WHEN_IDLE)]);
  return outcomes;
}

function report(/** @type {Outcome[]} */ outcomes, /** @type {string} */ logs) {
  const times = [...outcomes].sort((a, b) => b.seconds - a.seconds).map(({ seconds, name }) => `${Math.round(seconds)} ${name}\n`);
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
  if (everything) console.log('Building and linting');
  const names = positionals.flatMap((word) => word.split(','));
  const inPool = (/** @type {{ virtual: boolean }} */ { virtual }) => values.virtual === values.real || virtual === Boolean(values.virtual);
  const jobs = prepareJobs(names, inPool, everything ? buildAndLintAll : buildIfChanged);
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
