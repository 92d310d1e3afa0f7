// Divides the cores and memory that this process may use between the pools of tests.
import { readFileSync } from 'node:fs';
import { availableParallelism, totalmem } from 'node:os';

const GIB = 2 ** 30;
const REAL_TIME_SHARE = 5 / 8;
/** A lane in real time has 4 cores, or as few as 2 while those are mostly idle. */
const REAL_TIME_LANE = { cores: 4, fewestCores: 2, bytes: 6 * GIB };
const VIRTUAL_TIME_LANE = { cores: 1.5, bytes: 4 * GIB };
const MIN_CORES_TO_SPLIT = 8;
const MS_A_TICK = 10;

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
 *
 * @typedef {'lone' | 'real' | 'virtual'} Kind
 */

/** @type {Machine} */
export const NO_CORES = { cores: 0, bytes: 0, cpus: [] };

/** @returns {Machine} */
export const joined = (/** @type {Machine} */ a, /** @type {Machine} */ b) =>
  ({ cores: a.cores + b.cores, bytes: a.bytes + b.bytes, cpus: [...a.cpus, ...b.cpus] });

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

/** The time that these cores have spent idle. Time that a hypervisor took, or that waited for a disk, is not idle. */
export function idleMs(/** @type {number[]} */ cpus) {
  const lines = cpus.length > 0 ? readFileSync('/proc/stat', 'utf8').split('\n').map((line) => line.split(' ')) : [];
  return lines.filter(([name]) => cpus.some((cpu) => name === `cpu${cpu}`)).reduce((sum, fields) => sum + MS_A_TICK * Number(fields[4]), 0);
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

/** How many tests run at once, however busy the cores are, and at most. */
export function lanesOf(/** @type {Machine} */ { cores, bytes }, /** @type {Kind} */ kind) {
  const { bytes: bytesEach } = kind === 'virtual' ? VIRTUAL_TIME_LANE : REAL_TIME_LANE;
  const fit = (/** @type {number} */ lanes) => (cores === 0 ? 0 : Math.max(1, Math.floor(Math.min(lanes, bytes / bytesEach))));
  const least = fit({ lone: 1, real: cores / REAL_TIME_LANE.cores, virtual: Math.ceil(cores / VIRTUAL_TIME_LANE.cores) }[kind]);
  return { least, most: kind === 'real' && cores >= MIN_CORES_TO_SPLIT ? fit(cores / REAL_TIME_LANE.fewestCores) : least };
}
