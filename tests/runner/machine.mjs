// Divides the cores and memory that this process may use between the two pools of tests.
import { readFileSync } from 'node:fs';
import { availableParallelism, totalmem } from 'node:os';

const GIB = 2 ** 30;
const REAL_TIME_SHARE = 5 / 8;
const REAL_TIME_LANE = { cores: 4, bytes: 8 * GIB };
const VIRTUAL_TIME_LANE = { cores: 1.5, bytes: 4 * GIB };
const MIN_CORES_TO_SPLIT = 8;

/**
 * Put before a command, gives it only the time that nothing else wants. Linux shares time between
 * sessions before it looks at a process's priority, and each node is a session.
 */
export const WHEN_IDLE = ['setsid', 'sh', '-c', 'echo 19 2>/dev/null >/proc/self/autogroup; exec chrt --idle 0 "$@"', 'sh'];

/** Put before a command, keeps it on the machine's cores. */
export const boundTo = (/** @type {Machine} */ { cpus }) => (cpus.length > 0 ? ['taskset', '-c', cpus.join(',')] : []);

/**
 * @typedef {object} Machine
 * @property {number} cores
 * @property {number} bytes
 * @property {number[]} cpus their numbers, or none if a process cannot be bound to some of them
 */

function readOrEmpty(/** @type {string} */ path) {
  try {
    return readFileSync(path, 'utf8');
  } catch {
    return '';
  }
}

/** @returns {Machine} */
export function thisMachine() {
  const ranges = readOrEmpty('/proc/self/status').match(/^Cpus_allowed_list:\s*(\S+)/m)?.[1]?.split(',') ?? [];
  const cpus = ranges.flatMap((range) => {
    const [first = 0, last = first] = range.split('-').map(Number);
    return Array.from({ length: last - first + 1 }, (_, i) => first + i);
  });
  const [quota = NaN, period = NaN] = readOrEmpty('/sys/fs/cgroup/cpu.max').split(' ').map(Number);
  const cores = Math.min(availableParallelism(), Math.ceil(quota / period) || Infinity);
  const bytes = Math.min(totalmem(), process.constrainedMemory() || Infinity);
  return { cores, bytes, cpus: cpus.length === cores ? cpus : [] };
}

/**
 * @param {Machine} machine
 * @returns {[realTime: Machine, virtualTime: Machine] | undefined}
 */
export function split({ cores, bytes, cpus }) {
  if (cpus.length < MIN_CORES_TO_SPLIT) return undefined;
  const first = Math.round(cores * REAL_TIME_SHARE);
  const part = (/** @type {number[]} */ some) => ({ cores: some.length, bytes: (bytes * some.length) / cores, cpus: some });
  return [part(cpus.slice(0, first)), part(cpus.slice(first))];
}

/** How many tests run at once. */
export function lanesOf(/** @type {Machine} */ { cores, bytes }, /** @type {boolean} */ virtual) {
  const lane = virtual ? VIRTUAL_TIME_LANE : REAL_TIME_LANE;
  const byCores = virtual ? Math.ceil(cores / lane.cores) : Math.floor(cores / lane.cores);
  return Math.max(1, Math.min(byCores, Math.floor(bytes / lane.bytes)));
}
