// A region is destroyed or cut off and promoted, and a region loses its standby.

import fs from "node:fs";
import { request } from "../caller.mjs";
import { anyOf, between, sample, until, wait } from "../tools.mjs";
import { demand, settleIn } from "./duties.mjs";
import { keepDoing, range } from "./ordeals.mjs";

/**
 * @typedef {import("./duties.mjs").Stage} Stage
 * @typedef {{ name: string, label: string, nodes: { name: string, dataDir: string }[] }} Region
 * @typedef {object} Stakes
 * @property {(seconds: number) => Promise<unknown>} press Keeps marked and ordinary updates, letters, trades, tasks, moves and shared updates under way.
 * @property {(callers: Region[]) => Promise<unknown>} served Demands that the region's actors confirm within 60 s.
 * @property {(site: Region) => Promise<void>} probe Sends an update and a read to those nodes.
 */

/** So many actors of each region give, and so many trade. */
const DEALERS = 12;
const LEASE_S = 10;

/**
 * Gives the region actors of its own, and each region some that deal with them.
 * @type {(stage: Stage, region: Region) => Promise<Stakes>}
 */
async function raiseStakes(stage, region) {
  const { caller, cluster, load, ordeals, updates } = stage;
  const others = cluster.regions.filter((it) => it !== region);
  const [vaults, players, boards] = await Promise.all([settleIn(stage, region, "Ledger", "vault", 8), settleIn(stage, region, "Ledger", "player", 8), settleIn(stage, region, "Board", "guild", 2)]);
  const rovers = await settleIn(stage, region, "Ledger", "rover", 8);
  /** @type {(stem: string, of: Region, i?: number) => string} */
  const own = (stem, of, i = anyOf(range(DEALERS))) => `${stem}-${of.name}-${i}`;
  /** @type {(from: Region, purse: string, to: string) => Promise<unknown>} */
  const give = (from, purse, to) => updates.submit(from, { ...load.use(from, "Purse", purse), method: "send", args: (/** @type {number} */ number) => [number, to, false] });
  await Promise.all(cluster.regions.flatMap((it) => [
    settleIn(stage, it, "Ledger", `trader-${it.name}`, DEALERS),
    ...range(DEALERS).map((i) => give(it, own("giver", it, i), own("giver", it, i))),
  ]));

  const deal = (/** @type {number} */ turn) => {
    const [from, to] = sample([region, anyOf(others)], 2);
    const task = (/** @type {string} */ method, /** @type {string[]} */ ...keys) =>
      updates.submit(from, { type: "Errand", key: own("dealer", from), method, args: (/** @type {number} */ number) => [number, ...keys] });
    give(from, own("giver", from), own("giver", to));
    load.append(from, "Board", anyOf(boards));
    load.read(to, "Board", anyOf(boards), { view: anyOf(["confirmed", "latest"]) });
    if (turn % 2 === 0) task("trade", own("trader", from), own("trader", to));
    else load.append(from, "Ledger", anyOf(rovers), { move: "here" });
    if (turn % 4 === 1) task("run", anyOf(players), anyOf(boards), own("trader", to));
  };
  const play = () => {
    ordeals.attempt(region, "Ledger", anyOf(vaults), "appendSurviving");
    for (const key of sample(players, 3)) ordeals.attempt(region, "Ledger", key, "append");
  };
  return {
    press: (seconds) => Promise.all([keepDoing(seconds, 60, play), keepDoing(seconds, 20, deal)]),
    served: (callers) => Promise.all(callers.flatMap((it) => [demand(stage, "R103", 60, it, [...vaults, ...players]), demand(stage, "R103", 60, it, boards, { type: "Board" })])),
    async probe(site) {
      const [type, key, method] = anyOf([["Ledger", anyOf(vaults), "appendSurviving"], ["Ledger", anyOf(players), "append"], ["Board", anyOf(boards), "append"]]);
      const update = ordeals.update(region, type, key, method);
      caller.call(caller.pick(site), { type: "Ledger", key: anyOf(players), method: "mark" });
      // A receipt of the old site is followed at the new one.
      updates.heard(update, region, await caller.call(caller.pick(site), update.call));
    },
  };
}

/**
 * Kills the region's nodes in one instant, deletes their disks, and promotes it.
 * @type {(stage: Stage, region: Region, stakes: Stakes, meanwhile?: () => Promise<unknown>) => Promise<void>}
 */
async function destroyAndPromote({ cluster, faults, recorder }, region, stakes, meanwhile) {
  const seconds = between(3, 5);
  const pressing = stakes.press(seconds + 0.3);
  await wait(seconds);
  const nodes = region.nodes.map((node) => node.name);
  const loss = await faults.begin("loss", { nodes, regions: [region.label] }, () => {
    const from = recorder.now();
    for (const name of nodes) cluster.signal(name, "SIGKILL");
    recorder.write({ event: "destroyed", region: region.label, nodes, from, until: recorder.now() });
  });
  await pressing;
  await Promise.all(region.nodes.map((node) => fs.promises.rm(node.dataDir, { recursive: true, force: true, maxRetries: 5 })));
  await meanwhile?.();
  await Promise.all([cluster.tern("promote", region.name, "--accept-unshipped-loss").then(() => cluster.follow(region)), stakes.served(cluster.regions)]);
  await loss.end();
}

/**
 * Cuts a region off and promotes it, and has its old machines start again. They are called all the while.
 * @type {(stage: Stage, how: { byLease: boolean }) => Promise<void>}
 */
async function cutAndPromote(stage, { byLease }) {
  const { cluster, faults, recorder } = stage;
  /** @type {Region} */
  const region = anyOf(cluster.regions);
  const oldSite = { ...region, nodes: [...region.nodes] };
  const nodes = oldSite.nodes.map((node) => node.name);
  if (byLease) await cluster.tern("standby", "lease", LEASE_S);
  const stakes = await raiseStakes(stage, region);
  const pressing = stakes.press(6);
  await wait(3);
  const from = recorder.now();
  const cut = await faults.cut([region.name]);
  const loss = await faults.begin("loss", { nodes, regions: [region.label] }, () => recorder.write({ event: "destroyed", region: region.label, nodes, from, until: recorder.now() }));
  const probing = setInterval(() => stakes.probe(oldSite), 40);
  try {
    await pressing;
    const promotion = cluster.tern("promote", region.name, "--accept-unshipped-loss", ...(byLease ? ["--wait-out-lease"] : [])).then(() => cluster.follow(region));
    await Promise.all([promotion, stakes.served(cluster.regions.filter((it) => it !== region))]);
    await cut.end();
    if (byLease) await wait(3).then(() => cluster.tern("fault", "kill", ...nodes));
    // These nodes are never ready, so the command may fail or wait long.
    cluster.tern("fault", "start", ...nodes).catch(() => {});
    const answer = async () => (await Promise.all(oldSite.nodes.map((node) => request(node, "GET", "/readyz")))).every((it) => it.code !== undefined);
    if (!(await until(60, answer))) throw new Error("the old site does not answer 60 s after its start, so it cannot be questioned");
    await wait(6);
  } finally {
    clearInterval(probing);
  }
  await loss.end();
}

/** Any one of three regions is destroyed. */
export const destroyed = {
  options: ["--standby", "--groups", 2],
  scale: 0.5,

  async during(/** @type {Stage} */ stage) {
    const region = anyOf(stage.cluster.regions);
    await destroyAndPromote(stage, region, await raiseStakes(stage, region));
  },
};

/** Virginia, which is nearest to both others, is cut off. Then its store stalls, and oregon is destroyed while the spare holds its tail. */
export const spared = {
  options: ["--standby"],
  scale: 0.3,

  async during(/** @type {Stage} */ stage) {
    const { cluster, faults } = stage;
    const [oregon, frankfurt] = [cluster.region("oregon"), cluster.region("frankfurt")];
    const local = await settleIn(stage, oregon, "Ledger", "local", 4);
    const moving = await settleIn(stage, oregon, "Ledger", "moving", 4);
    const stakes = await raiseStakes(stage, oregon);
    const goesOn = (/** @type {Region} */ puller) => Promise.all([demand(stage, "R104", 0.5, oregon, local), demand(stage, "R104", 5, puller, moving, { move: "here" })]);

    const cut = await faults.cut(["virginia"]);
    await goesOn(frankfurt);
    await cut.last(3);
    await wait(10);
    const stall = await faults.stallStore("virginia");
    await goesOn(oregon);
    await destroyAndPromote(stage, oregon, stakes, stall.end);
  },
};

/** A region that is only cut off, and goes on confirming, is powered off by its fence and promoted. */
export const outlived = {
  options: ["--standby"],
  scale: 0.3,

  during: (/** @type {Stage} */ stage) => cutAndPromote(stage, { byLease: false }),
};

/** The same without a fence: the old site runs on, and only its lease stops it. */
export const leased = { ...outlived, during: (/** @type {Stage} */ stage) => cutAndPromote(stage, { byLease: true }) };
