// What a cluster owes with no caller, no operator or no other region to help it, and what a replaced region must not do.

import path from "node:path";
import { storeIsWell } from "../../judge/duties.mjs";
import { request } from "../caller.mjs";
import { inParallel, until, wait } from "../tools.mjs";
import { decided, keepDoing, range } from "./ordeals.mjs";

/**
 * @typedef {{ name: string, label: string, nodes: { name: string }[] }} Region
 * @typedef {{ call: { update: number, idempotencyKey?: string } }} Update
 * @typedef {object} Stage
 * @property {import("../caller.mjs").Caller} caller
 * @property {import("../cluster.mjs").Cluster} cluster
 * @property {import("../faults.mjs").Faults} faults
 * @property {import("../load.mjs").Load} load
 * @property {import("./ordeals.mjs").Ordeals} ordeals
 * @property {import("../recorder.mjs").Recorder} recorder
 * @property {import("../updates.mjs").Updates} updates
 * @property {string} folder
 */

const MINUTE_MS = 60_000;

/**
 * Makes an update of each ledger, or actor of another `type`, and retries it. `line` is broken unless it is confirmed in so many seconds.
 * @type {(stage: Stage, line: string, seconds: number, region: Region, keys: string[], options?: { type?: string, move?: string }) => Promise<unknown>}
 */
export function demand({ recorder, ordeals, updates }, line, seconds, region, keys, { type = "Ledger", ...options } = {}) {
  const due = { line, by: recorder.now() + seconds * 1000 };
  return Promise.all(keys.map((key) => {
    const update = ordeals.update(region, type, key, "append", [], { ...options, keyed: true, due });
    return until(seconds, async () => decided(await updates.attempt(update, region)));
  }));
}

/**
 * New actors, which the region then owns.
 * @type {(stage: Stage, region: Region, type: string, stem: string, count: number) => Promise<string[]>}
 */
export async function settleIn({ ordeals }, region, type, stem, count) {
  const keys = range(count).map((i) => `${stem}-${i}`);
  await inParallel(keys, 8, (/** @type {string} */ key) => ordeals.insist(region, type, key));
  return keys;
}

/** Tasks get as far as a region that is cut off, and their callers go away. Then their own region loses power. Dated calls are repeated across that. */
export const abandoned = {
  scale: 0.3,

  async during(/** @type {Stage} */ stage) {
    const { cluster, caller, faults, ordeals, recorder, updates } = stage;
    const [near, far] = [cluster.region("virginia"), cluster.region("frankfurt")];
    await Promise.all([settleIn(stage, near, "Ledger", "near", 4), settleIn(stage, near, "Board", "near", 4), settleIn(stage, far, "Ledger", "far", 4)]);
    const dated = range(40).map((i) => {
      const minutesAgo = [0, 10, 20, 120, -10][i % 5] ?? 0;
      return ordeals.update(near, i % 2 ? "Ledger" : "Board", `near-${i % 4}`, "append", [], { keyed: true, wrong: minutesAgo < 0, minutesAgo, date: Date.now() - minutesAgo * MINUTE_MS });
    });
    const sendDated = (/** @type {Region} */ region) => inParallel(dated, 8, (/** @type {Update} */ update) => updates.attempt(update, region));
    await sendDated(near);

    const taskOf = (/** @type {number} */ i, /** @type {boolean} */ keyed) => {
      const args = (/** @type {number} */ number) => [number, `near-${i % 4}`, `near-${i % 4}`, `far-${i % 4}`];
      return updates.create(near, { type: "Errand", key: `abandoned-${i % 12}`, method: "run", args }, { keyed });
    };
    const finish = (/** @type {Update} */ task) => until(15, async () => decided(await updates.attempt(task, near)));
    // A new name needs the directory, which the cut may leave without a leader for a while.
    await Promise.all(range(12).map((i) => finish(taskOf(i, true))));

    const cut = await faults.cut(["frankfurt"]);
    const tasks = range(24).map((i) => taskOf(i, i < 16));
    await Promise.all(tasks.map(({ call }) => caller.call(caller.pick(near), call)));
    const outage = await faults.powerLossOf("virginia");
    await cut.end();
    await outage.end();

    await until(60, async () => (await progressOf(stage, far, tasks))?.every(({ times }) => times[0] === times[2]), 1);
    /** @type {Awaited<ReturnType<typeof progressOf>>} */
    const progress = await until(10, () => progressOf(stage, far, tasks));
    if (!progress) throw new Error("the actors of the abandoned tasks cannot be read");
    for (const it of progress) recorder.write({ event: "abandoned", at: recorder.now(), ...it });
    // Only now does a caller ask again.
    await inParallel(tasks.filter(({ call }) => call.idempotencyKey), 4, finish);
    for (const region of cluster.regions) await sendDated(region);
  },
};

/**
 * How often each task's three updates have been applied, or null if that cannot be read. The last is read first, so that none seems to skip a step.
 * @type {(stage: Stage, region: Region, tasks: Update[]) => Promise<{ task: number, times: number[] }[] | null>}
 */
async function progressOf({ caller }, region, tasks) {
  /** @type {number[][]} */
  const lists = [];
  for (const stem of ["Ledger/far", "Board/near", "Ledger/near"]) {
    const answers = await Promise.all(range(4).map((i) => request(caller.pick(region), "POST", `/v1/actors/${stem}-${i}/entries?view=latest`)));
    if (answers.some((it) => it.status !== "confirmed")) return null;
    lists.unshift(answers.flatMap((it) => it.result));
  }
  return tasks.map(({ call }) => ({ task: call.update, times: lists.map((list) => list.filter((entry) => entry === call.update).length) }));
}

/** Each node of a cut-off region dies in turn. Then one stays dead while all that knew it restart, and the report of `tern status` is read. */
export const alone = {
  scale: 0.3,

  async during(/** @type {Stage} */ stage) {
    const { cluster, faults, recorder } = stage;
    const region = cluster.region("virginia");
    const keys = await settleIn(stage, region, "Ledger", "alone", 48);
    const cut = await faults.cut(["virginia"]);
    for (const { name } of region.nodes) {
      const death = await faults.kill(name);
      await demand(stage, "R90", 8, region, keys);
      await death.end();
      await wait(5);
    }
    await cut.end();

    // The load's own failing updates are always a problem, so the exit code of `tern status` would tell nothing.
    const ask = async (/** @type {string} */ node, /** @type {boolean} */ lacking) => {
      /** @type {{ problems?: { runbook: string }[], reason?: string }} */
      const { problems, reason } = await request(cluster.node(node), "GET", "/v1/cluster");
      if (!problems) throw new Error(`${node} gives no report: ${reason}`);
      return { event: "status", node, at: recorder.now(), lacking, problems };
    };
    const askAll = async () => {
      await wait(5);
      for (const node of ["virginia-1", "virginia-2", "oregon-1"]) recorder.write(await ask(node, true));
    };
    const death = await faults.kill("virginia-3");
    await askAll();
    await (await faults.kill("virginia-1", "virginia-2")).end();
    await askAll();
    await death.end();
    await until(30, async () => storeIsWell((await ask("virginia-1", false)).problems), 1);
    recorder.write(await ask("virginia-1", false));
  },
};

/** A region that is only cut off is declared lost and restored, while its callers go on. Its machines then start again, and the cut heals. */
export const replaced = {
  scale: 0.3,
  goesBack: true,

  async during(/** @type {Stage} */ stage) {
    const { cluster, caller, faults, folder, ordeals, recorder } = stage;
    const [region, heir] = [cluster.region("oregon"), cluster.region("virginia")];
    const keys = await settleIn(stage, region, "Ledger", "replaced", 8);
    await settleIn(stage, region, "Board", "replaced", 8);
    const backup = path.join(folder, "backup");
    await cluster.tern("backup", "--to", backup);
    await cluster.tern("standby", "off"); // A region that can be promoted cannot be declared lost.

    const cut = await faults.cut(["oregon"]);
    const nodes = region.nodes.map((/** @type {{ name: string }} */ node) => node.name);
    const loss = await faults.begin("loss", { nodes, regions: [region.label] }, () => wait(5));
    cluster.retire(region, heir);
    const callOld = (/** @type {number} */ seconds) => keepDoing(seconds, 20, (/** @type {number} */ i) => {
      const { call } = ordeals.update(heir, i % 2 ? "Ledger" : "Board", keys[(i >> 1) % keys.length], "append", [], { tag: "hostile" });
      caller.call(caller.pick(region), call);
    });
    await Promise.all([callOld(8), cluster.tern("lose", "oregon", "--accept-data-loss").then(() => recorder.write({ event: "replaced", region: region.label, at: recorder.now() }))]);
    await cluster.tern("restore", "--heir", "virginia", "--from", backup);
    await demand(stage, "R89", 15, heir, keys);
    // These nodes may never be ready, so only that they answer is asked.
    const starting = cluster.tern("fault", "start", ...nodes).catch(() => {});
    await callOld(15);
    await cut.end();
    await Promise.all([callOld(8), starting]);
    await loss.end();
  },
};

/** Of five regions one is down, and another has a power cut. No operator helps it. */
export const five = {
  scale: 0.15,
  regions: 5,

  async during(/** @type {Stage} */ stage) {
    const { cluster, faults } = stage;
    const region = cluster.region("virginia");
    const keys = await settleIn(stage, region, "Ledger", "five", 48);
    const down = await faults.kill(...cluster.region("sydney").nodes.map((/** @type {{ name: string }} */ node) => node.name));
    await wait(3);
    await (await faults.powerLossOf("virginia")).end();
    await demand(stage, "R91", 60, region, keys);
    await down.end();
  },
};
