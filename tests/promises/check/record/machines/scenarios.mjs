// Machines that are replaced, disks that go bad, and a database that crashes.

import { freeBasePort } from "../../../../runner/ports.mjs";
import { wait } from "../tools.mjs";
import { together } from "../wider/ordeals.mjs";
import { damaged, failing, rot } from "./disks.mjs";
import { Postgres } from "./postgres.mjs";
import { crashingThroughout, inside, inTurn, lasting } from "./steps.mjs";

/** @typedef {import("./steps.mjs").Stage} Stage */

/** A command that a crash has interrupted is to be repeated, say the documents. */
function changeNodes(/** @type {Stage} */ { cluster }, /** @type {string} */ region, /** @type {string[]} */ ...words) {
  const change = () => cluster.tern("region", ...words);
  return change().catch(change).then(() => cluster.follow(cluster.region(region)));
}

/** @type {(founder: string, newcomer: string) => import("./steps.mjs").Step} */
const replace = (founder, newcomer) => async (stage) => {
  await changeNodes(stage, "virginia", "add-node", "virginia");
  const draining = stage.faults.begin("stop", { nodes: [founder], regions: undefined }, () => {});
  await inside(draining, () => crashingThroughout(stage, [newcomer], changeNodes(stage, "virginia", "drain-node", founder)));
};

/** Two founders of a region are replaced, and the newcomer crashes in each drain. */
const turnover = { regions: 2, scale: 0.5, ...inTurn(replace("virginia-1", "virginia-4"), replace("virginia-2", "virginia-5")) };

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

export const MACHINE_SCENARIOS = { damaged, rot, failing, turnover, postgres };
