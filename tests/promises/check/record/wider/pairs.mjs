// Two ordinary faults at once, and one cut link. Only the last scenario has an operator.

import path from "node:path";
import { until, wait } from "../tools.mjs";
import { demand, settleIn } from "./duties.mjs";
import { range } from "./ordeals.mjs";

/**
 * @typedef {import("./duties.mjs").Region} Region
 * @typedef {import("./duties.mjs").Stage} Stage
 */

/** A route round a cut link is due in 3 s. A call that starts then has 2 s. */
const DETOUR_S = 3;
const CALL_S = 2;
const RESUME_S = 5;

/** @type {(stem: string) => string[]} */
const newNames = (stem) => range(8).map((i) => `${stem}-${i}`);

/** @type {(stage: Stage, region: string) => string[]} */
const nodesOf = ({ cluster }, region) => cluster.region(region).nodes.map((/** @type {{ name: string }} */ node) => node.name);

/**
 * The region as a balancer offers it. A call to a machine with no power gets no answer at all.
 * @type {(region: Region, dark: string) => Region}
 */
const without = (region, dark) => ({ ...region, nodes: region.nodes.filter((node) => node.name !== dark) });

/**
 * What a command printed, if it exited with a failure, as it must.
 * @type {(command: Promise<string>) => Promise<string>}
 */
const complaintOf = (command) => command.then(() => "", (error) => error.cause ?? error.message);

/** A zone loses its power. The two other nodes of its region then crash or stop, in turn. */
export const zone = {
  scale: 0.15,

  async during(/** @type {Stage} */ stage) {
    const { cluster, faults } = stage;
    const region = cluster.region("virginia");
    const keys = await settleIn(stage, region, "Ledger", "zone", 24);
    const dark = await faults.powerLoss("virginia-3");
    for (const restart of [() => faults.kill("virginia-2"), () => faults.stop("virginia-1")]) {
      await wait(6);
      await (await restart()).end();
      await demand(stage, "R98", RESUME_S, without(region, "virginia-3"), keys);
    }
    await dark.end();
  },
};

/** A region is down. Two other members of the directory restart in turn, and a backup is taken. */
export const away = {
  scale: 0.15,

  async during(/** @type {Stage} */ stage) {
    const { cluster, faults, folder } = stage;
    const dark = await faults.powerLoss(...nodesOf(stage, "frankfurt"));
    for (const [i, restart] of [() => faults.kill("oregon-1"), () => faults.stop("virginia-1")].entries()) {
      await wait(6);
      await (await restart()).end();
      await demand(stage, "R98", RESUME_S, cluster.region("virginia"), newNames(`away${i}`));
    }
    const said = await complaintOf(cluster.tern("backup", "--to", path.join(folder, "backup")));
    if (!said.includes("is sound, but lacks frankfurt")) throw new Error(`the backup did not say which region it lacks: ${said}`);
    await dark.end();
  },
};

/** One link is cut, then cut one way, and then flaps. Each time the traffic has gone back to it first. */
export const detour = {
  scale: 0.15,

  async during(/** @type {Stage} */ stage) {
    const { cluster, faults } = stage;
    const keys = await settleIn(stage, cluster.region("frankfurt"), "Ledger", "detour", 24);
    for (const [i, how] of [[], ["--one-way"], ["--flap", "2"]].entries()) {
      const cut = await faults.cut(["virginia", "frankfurt"], ...how);
      await wait(DETOUR_S);
      for (const round of range(3)) {
        await demand(stage, "R99", CALL_S, cluster.region("virginia"), [...keys, ...newNames(`detour${i}${round}`)]);
        await wait(1);
      }
      await cut.end();
      await wait(13);
    }
  },
};

/** After a power cut one machine stays dead. The operator does what `tern status` prints. */
export const gone = {
  scale: 0.15,

  async during(/** @type {Stage} */ stage) {
    const { cluster, faults } = stage;
    const region = cluster.region("oregon");
    const keys = await settleIn(stage, region, "Ledger", "gone", 24);
    const dead = await faults.powerLoss("oregon-3");
    const starting = (await faults.powerLoss("oregon-1", "oregon-2")).end();
    let node = "";
    await until(30, async () => {
      node = (await complaintOf(cluster.tern("status"))).match(/run: tern gone --dir \S+ (\S+)/)?.[1] ?? "";
      return node !== "";
    });
    if (node === "") throw new Error("tern status printed no command that ends the wait");
    await cluster.tern("gone", node);
    await demand(stage, "R100", 30, without(region, "oregon-3"), keys);
    await starting;
    await dead.end();
  },
};
