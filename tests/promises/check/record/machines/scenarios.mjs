// Machines that are replaced, have wrong clocks or lose packets, disks that go bad, and a database that crashes.

import { freeBasePort } from "../../../../runner/ports.mjs";
import { request } from "../caller.mjs";
import { between, wait } from "../tools.mjs";
import { together } from "../wider/ordeals.mjs";
import { damaged, failing, rot } from "./disks.mjs";
import { growth } from "./growth.mjs";
import { Postgres } from "./postgres.mjs";
import { byCommand, changeNodes, crashingThroughout, inside, inTurn, lasting, nodesOf } from "./steps.mjs";

/** @typedef {import("./steps.mjs").Stage} Stage */

const HOUR_MS = 3_600_000;

/** @type {(founder: string, newcomer: string) => import("./steps.mjs").Step} */
const replace = (founder, newcomer) => async (stage) => {
  await changeNodes(stage, "virginia", "add-node", "virginia");
  const draining = stage.faults.begin("stop", { nodes: [founder], regions: undefined }, () => {});
  await inside(draining, () => crashingThroughout(stage, [newcomer], changeNodes(stage, "virginia", "drain-node", founder)));
};

/** Two founders of a region are replaced, and the newcomer crashes in each drain. */
const turnover = { regions: 2, scale: 0.5, ...inTurn(replace("virginia-1", "virginia-4"), replace("virginia-2", "virginia-5")) };

/** A clock is an hour ahead, one an hour behind, one a day ahead as a neighbour dies, and one is set back as its node is paused. */
const clocks = {
  scale: 0.5,
  ...inTurn(
    ({ faults }) => lasting(faults.stepClock("virginia-1", HOUR_MS), 12),
    ({ faults }) => lasting(faults.stepClock("oregon-1", -HOUR_MS), 12),
    ({ faults }) => inside(faults.stepClock("frankfurt-1", 24 * HOUR_MS), () => wait(6).then(() => lasting(faults.kill("frankfurt-2"), 6))),
    ({ faults }) => inside(faults.stepClock("virginia-2", -30_000), () => lasting(faults.pause("virginia-2"), 5)),
  ),
};

/** A link loses packets. Another flaps while a node of each region fails. All power is cut inside a cut that is one way. */
const lossy = {
  scale: 0.5,
  ...inTurn(
    (stage) => lasting(byCommand(stage, "cut", { regions: ["virginia", "oregon"] }, "degrade --loss-pct 15 virginia oregon", "restore virginia oregon"), 12),
    ({ faults }) => inside(faults.cut(["virginia", "frankfurt"], "--no-detour", "--flap", 2), () =>
      together([faults.pause("virginia-2"), faults.powerLoss("frankfurt-3"), faults.emptyDisk("oregon-2")].map((fault) => lasting(fault, 6)))),
    ({ faults }) => inside(faults.cut(["frankfurt"], "--one-way"), () => wait(5).then(() => lasting(faults.powerLossOf("virginia", "oregon", "frankfurt"), 1))),
  ),
};

/** In every region at once, each node loses power twice in turn, while actors move. */
const relentless = {
  scale: 0.5,
  ...inTurn((stage) => together(["virginia", "oregon", "frankfurt"].map(async (region) => {
    for (const node of [...nodesOf(stage, region), ...nodesOf(stage, region)]) await lasting(stage.faults.powerLoss(node), between(0, 2));
  }))),
};

/** @type {(stage: Stage, region: string) => Promise<string>} */
async function coordinatorOf({ cluster }, region) {
  const { coordinator, hosts } = (await request(cluster.node(`${region}-1`), "GET", "/v1/status")).region;
  return hosts.find((/** @type {{ address: string }} */ { address }) => address === coordinator).node;
}

/** A coordinator dies while its store stalls. Two nodes of three are paused. A cut-off region loses a disk, and then its power. */
const stalls = {
  scale: 0.4,
  ...inTurn(
    async (stage) => {
      const coordinator = await coordinatorOf(stage, "virginia");
      const stall = await stage.faults.stallStore("virginia");
      await inside(stage.faults.kill(coordinator), () => stall.last(8));
    },
    ({ faults }) => lasting(faults.pause("frankfurt-1", "frankfurt-2"), 10),
    ({ faults }) => inside(faults.cut(["oregon"]), async () => {
      await together([lasting(faults.emptyDisk("oregon-1"), 1), lasting(faults.isolate("virginia-1"), 8)]);
      await lasting(faults.powerLossOf("oregon"), 2);
      await wait(5);
    }),
  ),
};

/** Nodes crash throughout a join. Then a region loses a node, and all its power, while it leaves. */
const reshuffle = {
  scale: 0.4,
  ...inTurn(
    (stage) => crashingThroughout(stage, ["virginia-1", "frankfurt-1", "oregon-1"], stage.faults.join("singapore").then((region) => stage.load.startIn(region))),
    ({ faults }) => faults.leave("oregon", "virginia", async () => {
      await together([lasting(faults.powerLoss("oregon-2"), 1), lasting(faults.kill("virginia-2"), 1)]);
      await lasting(faults.powerLossOf("oregon"), 1);
    }),
  ),
};

/** With TLS and tokens: an empty disk, a pause, a cut in which a node loses power, and a region's power cut. */
const secured = {
  secure: true,
  scale: 0.3,
  ...inTurn(
    ({ faults }) => together([lasting(faults.emptyDisk("virginia-1"), 3), lasting(faults.pause("oregon-2"), 4)]),
    ({ faults }) => inside(faults.cut(["frankfurt"]), () => wait(6).then(() => lasting(faults.powerLoss("frankfurt-1"), 3))),
    ({ faults }) => lasting(faults.powerLossOf("oregon"), 1),
  ),
};

/** @type {Postgres | undefined} */
let database;

/** Every region's store is then away at once. The second fault tells the judge so, for nobody has the state of an actor that is not in memory. */
function crashDatabase(/** @type {Stage} */ { cluster, faults }, /** @type {number} */ seconds) {
  const everywhere = { nodes: cluster.nodes.map(({ name }) => name), regions: undefined };
  const crash = () => faults.begin("stalled-store", everywhere, () => database?.crash(), () => database?.start());
  return inside(faults.begin("every-store", everywhere, () => {}), () => lasting(crash(), seconds));
}

/** The regions keep their data in PostgreSQL, which crashes alone and then together with a region. */
const postgres = {
  regions: 2,
  scale: 0.3,

  async prepare() {
    const server = new Postgres(await freeBasePort());
    process.on("exit", () => server.destroy());
    database = server;
  },

  get options() {
    return ["--postgres", database?.url];
  },

  ...inTurn(
    ({ faults }) => together([lasting(faults.kill("virginia-1"), 4), lasting(faults.pause("oregon-2"), 5)]),
    (stage) => crashDatabase(stage, 6),
    ({ faults }) => inside(faults.cut(["oregon"]), () => wait(6).then(() => lasting(faults.powerLoss("oregon-1"), 3))),
    (stage) => together([crashDatabase(stage, 2), lasting(stage.faults.powerLossOf("virginia"), 2)]),
  ),
};

export const MACHINE_SCENARIOS = { damaged, rot, failing, turnover, growth, clocks, lossy, relentless, stalls, reshuffle, secured, postgres };
