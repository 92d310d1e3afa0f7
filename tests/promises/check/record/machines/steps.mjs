// What the scenarios of machines and disks are made of.

import fs from "node:fs";
import path from "node:path";
import { request } from "../caller.mjs";
import { until, wait } from "../tools.mjs";
import { together } from "../wider/ordeals.mjs";

/**
 * @typedef {import("../wider/duties.mjs").Stage} Stage
 * @typedef {{ end: () => Promise<void>, last: (seconds: number) => Promise<void> }} Fault
 * @typedef {(stage: Stage) => Promise<unknown>} Step
 */

const BETWEEN_STEPS_S = 4;
/** What a node logs if a copy differs from its sequencer, or a shard meets an internal error. */
const ALARM = /differs from its sequencer at version|shard \d+ failed in epoch/;

/** @type {(fault: Promise<Fault>, seconds: number) => Promise<void>} */
export const lasting = async (fault, seconds) => (await fault).last(seconds);

/** @type {(fault: Promise<Fault>, work: () => Promise<unknown>) => Promise<void>} */
export const inside = async (fault, work) => {
  const begun = await fault;
  await work();
  await begun.end();
};

/** @type {(stage: Stage, region: string) => string[]} */
export const nodesOf = ({ cluster }, region) => cluster.region(region).nodes.map((/** @type {{ name: string }} */ node) => node.name);

/** A command that a crash has interrupted is to be repeated, say the documents. */
export function changeNodes(/** @type {Stage} */ { cluster }, /** @type {string} */ region, /** @type {string[]} */ ...words) {
  const change = () => cluster.tern("region", ...words);
  return change().catch(change).then(() => cluster.follow(cluster.region(region)));
}

/**
 * Kills a node, harms its data folder, and gives the fault, whose end starts it.
 * @type {(stage: Stage, node: string, harm: (folder: string) => void) => Promise<Fault>}
 */
export const damage = async ({ cluster, faults }, node, harm) => {
  const killed = await faults.kill(node);
  harm(cluster.node(node).dataDir);
  return killed;
};

/**
 * Begins a fault by one `tern fault` command, which another ends.
 * @type {(stage: Stage, kind: string, extent: { nodes?: string[], regions?: string[] }, begin: string, end: string) => Promise<Fault>}
 */
export const byCommand = ({ cluster, faults }, kind, { nodes = [], regions }, begin, end) =>
  faults.begin(kind, { nodes, regions }, () => cluster.tern("fault", ...begin.split(" ")), () => cluster.tern("fault", ...end.split(" ")));

/**
 * Kills the nodes in turn, without waiting for calm, while the work goes on.
 * @type {(stage: Stage, nodes: string[], work: Promise<unknown>) => Promise<unknown>}
 */
export function crashingThroughout({ faults }, nodes, work) {
  let done = false;
  const crash = async () => {
    for (const node of nodes) if (!done) await lasting(faults.kill(node), 0.5);
  };
  return together([work.finally(() => (done = true)), crash()]);
}

/**
 * The disk of a node's replica of its first group, as its own status tells of it.
 * @type {(stage: Stage, node: string) => Promise<{ repairs: number, rebuilds: number, failures: number } | undefined>}
 */
export const diskOf = async ({ cluster }, node) => (await request(cluster.node(node), "GET", "/v1/status")).replicas?.["shards-0"]?.disk;

/** @type {(seconds: number, what: string, holds: () => Promise<unknown>) => Promise<void>} */
export async function expectWithin(seconds, what, holds) {
  if (!(await until(seconds, holds, 0.5))) throw new Error(`not within ${seconds} s: ${what}`);
}

/** Plays the steps one after the other. In the end no node may have ended by itself, or logged an alarm. */
export const inTurn = (/** @type {Step[]} */ ...steps) => ({
  async during(/** @type {Stage} */ stage) {
    for (const step of steps) {
      await step(stage);
      await wait(BETWEEN_STEPS_S);
    }
  },

  async afterwards(/** @type {Stage} */ { cluster }) {
    for (const { name, dataDir } of cluster.nodes) {
      if (!cluster.running(name)) throw new Error(`${name} has ended by itself`);
      const alarm = fs.readFileSync(path.join(dataDir, "../node.log"), "utf8").match(ALARM);
      if (alarm) throw new Error(`${name} logged "${alarm[0]}"`);
    }
  },
});
