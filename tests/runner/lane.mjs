// Runs one job at a time, and keeps its JVM for the next job that can use it.
import { spawn } from 'node:child_process';
import { appendFileSync, writeFileSync } from 'node:fs';
import { join } from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';

/** Only so that a hang ends, and leaves its threads' stacks in the log. */
const JOB_LIMIT_MS = 30 * 60_000;
const WORKER_COUNTS = /^JUnitWorker: (\d+) passed, (\d+) failed, (\d+) skipped\n/m;

/**
 * A test class, or a command.
 * @typedef {object} Job
 * @property {string} name
 * @property {string} cwd
 * @property {string[]} command
 * @property {string} [selector] what to ask of the JUnitWorker that `command` starts
 * @property {boolean} [freshJvm]
 * @property {number} [limitMs]
 *
 * @typedef {object} Result
 * @property {number} passed
 * @property {number} failed
 * @property {number} skipped
 * @property {string} [trouble] why the job failed, if no test of it says so
 * @property {string} tail the end of its output
 */

export const jdkTool = (/** @type {string} */ tool) => join(process.env['JAVA_HOME'] ?? '', 'bin', tool);

/** @type {Set<import('node:child_process').ChildProcess>} */
const children = new Set();
process.on('exit', () => {
  for (const child of children) child.kill();
});
for (const signal of ['SIGINT', 'SIGTERM']) process.on(signal, () => process.exit(130));

export class Lane {
  /** @type {{ child: import('node:child_process').ChildProcessWithoutNullStreams, key: string, ended: Promise<string> } | undefined} */
  #process;
  #onOutput = (/** @type {string} */ _text) => {};

  /** Whether the job would find a warm JVM here. */
  isWarmFor(/** @type {Job} */ job) {
    return this.#process?.key === job.command.join(' ') && children.has(this.#process.child) && !job.freshJvm;
  }

  /**
   * @param {Job} job
   * @param {string} log
   * @param {string[]} prefix for the command, if a process is started
   * @returns {Promise<Result>}
   */
  async run(job, log, prefix = []) {
    if (!this.isWarmFor(job)) await this.close();
    this.#process ??= this.#start(job, prefix);
    const { child, ended } = this.#process;
    let tail = '';
    writeFileSync(log, '');
    const counted = new Promise((resolve) => {
      this.#onOutput = (text) => {
        appendFileSync(log, text);
        tail = (tail + text).slice(-100_000);
        if (job.selector && WORKER_COUNTS.test(tail)) resolve(undefined);
      };
    });
    if (job.selector) child.stdin.write(`${job.selector}\n`);
    else child.stdin.end();

    let hung = false;
    const timer = setTimeout(() => {
      hung = child.kill(job.selector ? 'SIGQUIT' : 'SIGTERM');
      setTimeout(() => child.kill('SIGKILL'), 5000).unref();
    }, job.limitMs ?? JOB_LIMIT_MS);
    const end = await Promise.race([counted, ended]);
    clearTimeout(timer);
    const result = job.selector ? resultOfClass(tail, end) : resultOfCommand(tail, end);
    if (hung) Object.assign(result, { failed: Math.max(1, result.failed), trouble: 'it did not end in time' });
    // What a failed test has left behind must not fail the next.
    if (job.freshJvm || !job.selector || result.failed > 0) await this.close();
    return result;
  }

  async close() {
    if (!this.#process) return;
    const { child, ended } = this.#process;
    this.#process = undefined;
    child.stdin.end();
    const timer = setTimeout(() => child.kill('SIGKILL'), 30_000);
    await ended;
    clearTimeout(timer);
  }

  #start(/** @type {Job} */ job, /** @type {string[]} */ prefix) {
    const [program = '', ...args] = [...prefix, ...job.command];
    const child = spawn(program, args, { cwd: job.cwd });
    children.add(child);
    const streams = [child.stdout, child.stderr];
    for (const stream of streams) stream.setEncoding('utf8').on('data', (text) => this.#onOutput(text));
    // A JVM that has died is reported by its exit.
    child.stdin.on('error', () => {});
    const closed = new Promise((resolve) => child.on('close', resolve));
    /** @type {Promise<string>} */
    const exited = new Promise((resolve) => {
      child.on('error', (error) => resolve(error.message));
      child.on('exit', (code, signal) => resolve(signal ?? `exit code ${code}`));
    });
    const ended = exited.then(async (how) => {
      children.delete(child);
      // A process that the child left behind may hold its output open.
      await Promise.race([closed, sleep(2000, undefined, { ref: false })]);
      for (const stream of streams) stream.destroy();
      return how;
    });
    return { child, key: job.command.join(' '), ended };
  }
}

/** @returns {Result} */
function resultOfClass(/** @type {string} */ tail, /** @type {string | undefined} */ end) {
  const [passed = 0, failed = 0, skipped = 0] = tail.match(WORKER_COUNTS)?.slice(1).map(Number) ?? [];
  if (passed + failed + skipped > 0) return { passed, failed, skipped, tail };
  return { passed, failed: 1, skipped, tail, trouble: end ? `its JVM ended with ${end}` : 'no test was found in it' };
}

/**
 * A command counts as one test, unless Node's test runner has counted for it.
 * @returns {Result}
 */
function resultOfCommand(/** @type {string} */ tail, /** @type {string | undefined} */ end) {
  const count = (/** @type {string} */ words) =>
    [...tail.matchAll(new RegExp(`^[#ℹ] (?:${words}) (\\d+)$`, 'gm'))].reduce((sum, match) => sum + Number(match[1]), 0);
  const [passed, failed, skipped] = [count('pass'), count('fail|cancelled'), count('skipped|todo')];
  if (end === 'exit code 0') return { passed: passed || 1, failed, skipped, tail };
  return { passed, failed: failed || 1, skipped, tail, trouble: `it ended with ${end}` };
}
