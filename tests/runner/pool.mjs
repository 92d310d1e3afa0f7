// Runs a queue of jobs on a part of the machine, as many at once as that part can bear.
import { setTimeout as sleep } from 'node:timers/promises';
import { Lane } from './lane.mjs';
import { boundTo, idleMs, joined, lanesOf } from './machine.mjs';

/** A job that is known to be shorter than this goes to a warm JVM, even out of its turn. */
const SHORT_JOB_S = 15;
/** Long enough for the last job that was started to show what it costs. */
const REVIEW_MS = 5000;
const POLL_MS = 200;
/** Nodes work in bursts, so a pool takes on more than its least only while half its time is left for those. */
const IDLE_SHARE_FOR_MORE = 0.5;

/**
 * @typedef {import('./lane.mjs').Job & { expectedS: number }} QueuedJob
 * @typedef {import('./machine.mjs').Machine} Machine
 */

/**
 * @template Job
 * @typedef {(lane: Lane, job: Job, prefix: string[]) => Promise<void>} Run
 */

/** @template {QueuedJob} Job */
export class Pool {
  #queue;
  #kind;
  #prefix;
  #machine;
  /** @type {Lane[]} */
  #freeLanes = [];
  /** @type {Set<Promise<void>>} */
  #running = new Set();
  #wantedLanes = 0;

  /**
   * @param {Job[]} jobs
   * @param {import('./machine.mjs').Kind} kind
   * @param {Machine} machine which may have no cores until another pool hands its own over
   * @param {string[]} [prefix] for each command, in place of binding it to the cores
   */
  constructor(jobs, kind, machine, prefix) {
    this.#queue = [...jobs].sort((a, b) => b.expectedS - a.expectedS);
    this.#kind = kind;
    this.#machine = machine;
    this.#prefix = prefix;
  }

  get #finished() {
    return this.#queue.length === 0 && this.#running.size === 0;
  }

  /**
   * Runs the pools side by side. One that has finished gives its cores to the first that has not.
   * @template {QueuedJob} Job
   * @param {Pool<Job>[]} pools
   * @param {Run<Job>} run
   */
  static async drainAll(pools, run) {
    const handOver = (/** @type {Pool<Job>} */ from) => {
      const heir = pools.find((pool) => !pool.#finished);
      if (heir) heir.#machine = joined(heir.#machine, from.#machine);
    };
    pools.filter((pool) => pool.#finished).forEach(handOver);
    await Promise.all(pools.filter((pool) => !pool.#finished).map((pool) => pool.#drain(run).then(() => handOver(pool))));
  }

  async #drain(/** @type {Run<Job>} */ run) {
    void this.#reviewLanes();
    while (!this.#finished) {
      const { least } = lanesOf(this.#machine, this.#kind);
      while (this.#queue.length > 0 && this.#running.size < Math.max(least, this.#wantedLanes)) this.#startNext(run);
      await Promise.race([...this.#running, sleep(POLL_MS)]);
    }
    await Promise.all(this.#freeLanes.map((lane) => lane.close()));
  }

  #startNext(/** @type {Run<Job>} */ run) {
    const warmLane = (/** @type {Job} */ job) => this.#freeLanes.findIndex((lane) => lane.isWarmFor(job));
    const inAnyOrder = this.#queue.every(({ expectedS }) => expectedS < SHORT_JOB_S);
    const next = inAnyOrder ? this.#queue.findIndex((job) => warmLane(job) >= 0) : 0;
    for (const job of this.#queue.splice(Math.max(0, next), 1)) {
      const [lane = new Lane()] = this.#freeLanes.splice(Math.max(0, warmLane(job)), 1);
      const running = run(lane, job, this.#prefix ?? boundTo(this.#machine)).then(() => {
        this.#running.delete(running);
        this.#freeLanes.push(lane);
      });
      this.#running.add(running);
    }
  }

  /** Wants one lane more than are running while the cores are mostly idle, and else one fewer. */
  async #reviewLanes() {
    while (!this.#finished) {
      const { cores, cpus } = this.#machine;
      const [idleBeforeMs, startMs] = [idleMs(cpus), performance.now()];
      await sleep(REVIEW_MS, undefined, { ref: false });
      const roomy = idleMs(cpus) - idleBeforeMs > IDLE_SHARE_FOR_MORE * cores * (performance.now() - startMs);
      this.#wantedLanes = Math.min(this.#running.size + (roomy ? 1 : -1), lanesOf(this.#machine, this.#kind).most);
    }
  }
}
