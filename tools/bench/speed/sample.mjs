// Reads what a running local cluster has used so far, from /proc, the shim and /metrics.
import { readdirSync, readFileSync } from 'node:fs';
import { join } from 'node:path';

/**
 * @typedef {{ name: string, ranNs: number, waitedNs: number, wakeUps: number }} ThreadUse
 * @typedef {{ seconds: number, cpuNs: number, syncs: number, threads: Map<string, ThreadUse>, metrics: Map<string, number> }} Sample
 * @typedef {{ pid: number, dataDir: string, http: string }} LocalNode
 */

const NS_A_TICK = 1e7;
/** Where `syncs` lies in the shim's `struct control`. */
const SYNCS_OFFSET = 48;

/**
 * @param {string} folder what the bench was given as `--dir`
 * @returns {Promise<Sample>} summed over all nodes
 */
export async function sample(folder) {
  const nodes = nodesIn(folder);
  const seconds = performance.now() / 1000;
  const threads = new Map(nodes.flatMap(threadsOf));
  const cpuNs = sum(nodes.map(cpuNsOf));
  const syncs = sum(nodes.map(syncsOf));
  const pages = await Promise.all(nodes.map(async ({ http }) => (await fetch(`${http}/metrics`)).text()));
  return { seconds, cpuNs, syncs, threads, metrics: sumByName(pages.join('\n')) };
}

export const sum = (/** @type {number[]} */ values) => values.reduce((a, b) => a + b, 0);

/** Adds up Prometheus's text over all labels. */
export function sumByName(/** @type {string} */ text) {
  /** @type {Map<string, number>} */
  const totals = new Map();
  for (const [, name = '', value] of text.matchAll(/^(\w+).* (\S+)$/gm)) totals.set(name, (totals.get(name) ?? 0) + Number(value));
  return totals;
}

/** @returns {LocalNode[]} */
function nodesIn(/** @type {string} */ folder) {
  const cluster = readdirSync(folder).find((name) => name.startsWith('tern-bench-')) ?? '';
  /** @type {{ regions: { nodes: LocalNode[] }[] }} */
  const { regions } = JSON.parse(readFileSync(join(folder, cluster, 'cluster.json'), 'utf8'));
  return regions.flatMap((region) => region.nodes);
}

/** User and kernel time, of threads that have ended too. */
function cpuNsOf(/** @type {LocalNode} */ { pid }) {
  const stat = readFileSync(`/proc/${pid}/stat`, 'utf8');
  const afterName = stat.slice(stat.lastIndexOf(')') + 2).split(' ');
  return sum(afterName.slice(11, 13).map(Number)) * NS_A_TICK;
}

function syncsOf(/** @type {LocalNode} */ { dataDir }) {
  const control = readFileSync(join(dataDir, '../shim.control'));
  if (control.length <= SYNCS_OFFSET) throw new Error("this tree's shim neither counts syncs nor delays sends; give it this one's shim");
  return Number(control.readBigInt64LE(SYNCS_OFFSET));
}

/** @returns {[string, ThreadUse][]} */
function threadsOf(/** @type {LocalNode} */ { pid }) {
  return readdirSync(`/proc/${pid}/task`).flatMap((id) => {
    try {
      const read = (/** @type {string} */ file) => readFileSync(`/proc/${pid}/task/${id}/${file}`, 'utf8').trim();
      const [ranNs = 0, waitedNs = 0, wakeUps = 0] = read('schedstat').split(' ').map(Number);
      return [[id, { name: read('comm'), ranNs, waitedNs, wakeUps }]];
    } catch {
      return []; // It has just ended.
    }
  });
}
