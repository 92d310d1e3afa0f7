// Every pair of seven ordinary faults, with no operator.
//
// Both faults of a pair are aimed at virginia. Its first node also holds a replica of the directory.

import path from "node:path";
import { anyOf, until, wait } from "../tools.mjs";
import { demand, settleIn } from "./duties.mjs";
import { together } from "./ordeals.mjs";

/**
 * @typedef {import("./duties.mjs").Region} Region
 * @typedef {import("./duties.mjs").Stage} Stage
 * @typedef {{ end: () => Promise<void> }} InForce
 * @typedef {object} Turn One fault's part in a pair.
 * @property {Stage} stage
 * @property {Balancer} balancer
 * @property {string} node The node that is its to harm.
 * @property {string | null} taken The node that the other fault harms.
 * @property {boolean} twin Whether it is the second of two alike.
 * @property {string[]} backups How each backup of the pair ended.
 * @typedef {{ lasts?: boolean, harmsNode?: boolean, make: (turn: Turn) => Promise<unknown> }} Fault
 */

const PAUSE_S = 5;
/** How long a fault that lasts is in force before the next, and both of them after that. */
const HOLD_S = 5;
const RESUME_S = 5;
const PROBES_A_SECOND = 6;
/** Traffic goes back to a link once that has been sound for 10 s. */
const DETOUR_ENDS_S = 11;

/** Offers the nodes that have not been harmed, as a balancer with a perfect health check would. */
class Balancer {
  /** @type {Set<string>} */
  #harmed = new Set();

  constructor(/** @type {Stage} */ { cluster }) {
    this.cluster = cluster;
  }

  /** @type {(name: string) => Region} */
  offer(name) {
    const region = this.cluster.region(name);
    return { ...region, nodes: region.nodes.filter((/** @type {{ name: string }} */ node) => !this.#harmed.has(node.name)) };
  }

  withdraw(/** @type {string[]} */ ...nodes) {
    for (const node of nodes) this.#harmed.add(node);
    return nodes;
  }

  /** @type {(node: string, fault: () => Promise<InForce>, seconds?: number) => Promise<void>} */
  async interrupt(node, fault, seconds = 0) {
    this.withdraw(node);
    const inForce = await fault();
    await wait(seconds);
    await inForce.end();
    this.#harmed.delete(node);
  }

  offerAll() {
    this.#harmed.clear();
  }
}

/** @type {(region: string) => string[]} */
const nodesOf = (region) => [1, 2, 3].map((i) => `${region}-${i}`);

/** Those that last come first, so that the others fall while they are in force. @type {Record<string, Fault>} */
const FAULTS = {
  region: { lasts: true, make: ({ stage, balancer, twin }) => stage.faults.powerLoss(...balancer.withdraw(...nodesOf(twin ? "frankfurt" : "oregon"))) },
  link: { lasts: true, make: ({ stage, twin }) => stage.faults.cut(["virginia", twin ? "oregon" : "frankfurt"]) },
  zone: { lasts: true, harmsNode: true, make: ({ stage, balancer, node, twin }) => stage.faults.powerLoss(...balancer.withdraw(twin ? "frankfurt-1" : node)) },
  rolling: {
    async make({ stage, balancer, taken, twin }) {
      for (const node of nodesOf(twin ? "frankfurt" : "virginia").filter((it) => it !== taken)) await balancer.interrupt(node, () => stage.faults.stop(node));
    },
  },
  backup: {
    async make({ stage, backups }) {
      const taken = stage.cluster.tern("backup", "--to", path.join(stage.cluster.dir, `backup-${stage.recorder.now()}`));
      backups.push(await taken.then(() => "whole", (error) => /is sound, but (lacks [a-z, ]+)/.exec(error.message)?.[1] ?? `failed: ${error.message}`));
    },
  },
  pause: { harmsNode: true, make: ({ stage, balancer, node }) => balancer.interrupt(node, () => stage.faults.pause(node), PAUSE_S) },
  kill: { harmsNode: true, make: ({ stage, balancer, node }) => balancer.interrupt(node, () => stage.faults.kill(node)) },
};

/**
 * Makes each kind of call in virginia at a steady rate, once and with no retry, until the function that it gives is called.
 * @type {(stage: Stage, balancer: Balancer, keys: Record<"own" | "shared" | "far", string[]>) => () => void}
 */
function probe({ caller, cluster, ordeals, updates }, balancer, keys) {
  const region = cluster.region("virginia");
  let named = 0;
  const timer = setInterval(() => {
    /** @type {(probe: string, type: string, key: string, options?: object) => Promise<void>} */
    const send = async (probe, type, key, options) => {
      const update = ordeals.update(region, type, key, "append", [], { probe, ...options });
      updates.heard(update, region, await caller.call(caller.pick(balancer.offer("virginia")), update.call));
    };
    send("own", "Ledger", anyOf(keys.own));
    send("tentative", "Board", anyOf(keys.shared), { wait: "tentative" });
    send("far", "Ledger", anyOf(keys.far));
    send("new", "Ledger", `probe-${++named}`);
  }, 1000 / PROBES_A_SECOND);
  return () => clearInterval(timer);
}

/** @type {(stage: Stage, balancer: Balancer, own: string[], first: [string, Fault], second: [string, Fault]) => Promise<void>} */
async function tryPair(stage, balancer, own, [firstName, first], [secondName, second]) {
  const { cluster, faults, recorder } = stage;
  /** @type {string[]} */
  const backups = [];
  const from = recorder.now();
  const firstMade = first.make({ stage, balancer, backups, node: "virginia-3", taken: second.harmsNode ? "virginia-1" : null, twin: false });
  const secondMade = (first.lasts ? firstMade.then(() => wait(HOLD_S)) : wait(1.5)).then(() =>
    second.make({ stage, balancer, backups, node: "virginia-1", taken: first.harmsNode ? "virginia-3" : null, twin: first === second }));
  await together([firstMade, secondMade]).catch((/** @type {Error} */ error) => recorder.write({ event: "trouble", at: recorder.now(), text: error.message }));
  await Promise.all([demand(stage, "R116", RESUME_S, balancer.offer("virginia"), own), wait(HOLD_S)]);
  const mended = recorder.now();
  await faults.endAll();
  const well = await until(60, () => cluster.nodes.every((/** @type {{ ready: boolean }} */ node) => node.ready));
  if (!well) throw new Error(`not every node is ready 60 s after ${firstName} and ${secondName}`);
  balancer.offerAll();
  await wait([firstName, secondName].includes("link") ? DETOUR_ENDS_S : HOLD_S);
  recorder.write({ event: "pair", faults: [firstName, secondName], backups, from, mended, until: recorder.now() });
}

/** All 28, or those that PAIRS names, as in "zone+kill,link+backup". */
function chosenPairs() {
  const all = Object.entries(FAULTS);
  const byName = new Map(all.flatMap((first, i) => all.slice(i).map((second) => [`${first[0]}+${second[0]}`, { first, second }])));
  return (process.env.PAIRS?.split(",") ?? [...byName.keys()]).map((name) => {
    const pair = byName.get(name);
    if (!pair) throw new Error(`PAIRS names ${name}, which is none of ${[...byName.keys()].join(", ")}`);
    return pair;
  });
}

export const pairs = {
  scale: 0.1,

  async during(/** @type {Stage} */ stage) {
    const [near, far] = [stage.cluster.region("virginia"), stage.cluster.region("frankfurt")];
    const keys = {
      own: await settleIn(stage, near, "Ledger", "own", 24),
      shared: await settleIn(stage, far, "Board", "probed", 12),
      far: await settleIn(stage, far, "Ledger", "far", 24),
    };
    await settleIn(stage, near, "Board", "probed", keys.shared.length);
    const balancer = new Balancer(stage);
    const stopProbing = probe(stage, balancer, keys);
    try {
      for (const { first, second } of chosenPairs()) await tryPair(stage, balancer, keys.own, first, second);
    } finally {
      stopProbing();
    }
  },
};
