// Backups under load, and the two kinds of restore.

import fs from "node:fs";
import path from "node:path";
import { Caller } from "../caller.mjs";
import { followTasks } from "../tasks.mjs";
import { anyOf, inParallel, until, wait } from "../tools.mjs";
import { decided, keepDoing, range } from "./ordeals.mjs";

/** Runs an operator's command, and records how it ended. `sound` says whether it was given what it needs. */
export async function operate({ recorder }, command, sound, run) {
  const from = recorder.now();
  const [succeeded, output] = await run().then((text) => [true, text], (error) => [false, error.message]);
  recorder.write({ event: "operation", command, sound, succeeded, from, until: recorder.now(), output: output.trim().slice(-400) });
}

export const backupIn = ({ folder }, name) => path.join(folder, "backups", name);

/** What it records is judged apart from what the old cluster said. */
export const restoredCaller = ({ recorder }) => new Caller({ now: () => recorder.now(), write: (event) => recorder.write({ ...event, event: "restored-call" }) });

/** Keyed updates of new actors, which the region then owns. */
const keyedUpdates = ({ ordeals }, region, types) => Promise.all(range(12).map((i) => ordeals.insist(region, types[i % types.length], `kept-${region.name}-${i % 4}`)));

/** A backup runs while actors move and a host dies. Once all has been read back, a new cluster is founded from it. */
export const backup = {
  async during(stage) {
    const { cluster, faults, load } = stage;
    stage.repeats = await keyedUpdates(stage, cluster.region("oregon"), ["Ledger"]);
    const moves = Promise.all(range(8).map((i) => keepDoing(10, 5, () => load.append(anyOf(cluster.regions), "Ledger", `roamer-${i}`, { move: "here" }))));
    await wait(2);
    const death = wait(1.5).then(() => faults.kill("oregon-2")).then((it) => it.last(1));
    await operate(stage, "backup", true, () => cluster.tern("backup", "--to", backupIn(stage, "sound")));
    await Promise.all([moves, death]);
  },

  async afterwards(stage) {
    const { load, updates, newCluster, readBack } = stage;
    const [sound, damaged] = [backupIn(stage, "sound"), backupIn(stage, "damaged")];
    fs.cpSync(sound, damaged, { recursive: true });
    damageLargestFile(damaged);
    await operate(stage, "restore from a damaged backup", false, () => newCluster("--restore", damaged));
    const cluster = await newCluster("--restore", sound);
    const caller = restoredCaller(stage);
    const insist = (call) => until(10, async () => decided(await caller.call(anyOf(cluster.nodes), call)));
    await inParallel(stage.repeats, 4, ({ call }) => insist(call));
    await inParallel(range(16), 4, (i) => {
      const sender = load.use(null, "Purse", i % 2 ? `purse-${i >> 1}` : `newcomer-${i}`);
      return insist(updates.create(null, { ...sender, method: "send", args: (number) => [number, `purse-${i % 3}`, false] }, { keyed: true }).call);
    });
    await readBack(cluster, caller);
    await followTasks({ ...stage, cluster }, "R119");
  },
};

function damageLargestFile(folder) {
  const filesIn = (it) => (fs.statSync(it).isFile() ? [it] : fs.readdirSync(it).flatMap((name) => filesIn(path.join(it, name))));
  const [file] = filesIn(folder).filter((it) => !/manifest/i.test(it)).sort((a, b) => fs.statSync(b).size - fs.statSync(a).size);
  const bytes = fs.readFileSync(file);
  bytes[bytes.length >> 1] ^= 1;
  fs.writeFileSync(file, bytes);
}

/** A region is destroyed. The operator first tries a backup from after that, which lacks it, and then the right one. */
export const lost = {
  goesBack: true,

  async during(stage) {
    const { cluster, faults, updates } = stage;
    const [region, heir] = [cluster.region("oregon"), cluster.region("virginia")];
    const saved = await keyedUpdates(stage, region, ["Ledger", "Board", "Ledger", "Board"]);
    await operate(stage, "backup", true, () => cluster.tern("backup", "--to", backupIn(stage, "monday")));
    const undone = await keyedUpdates(stage, region, ["Ledger", "Board", "Ledger", "Board"]);
    await wait(3);

    await cluster.tern("standby", "off"); // A region that can be promoted cannot be declared lost.
    const nodes = region.nodes.map((node) => node.name);
    const loss = await faults.begin("loss", { nodes }, () => Promise.all(nodes.map((node) => cluster.tern("fault", "wipe", node))));
    cluster.retire(region, heir);
    await until(20, () => cluster.tern("lose", "oregon", "--accept-data-loss").catch(() => false), 1);
    await operate(stage, "backup while a region is lost", false, () => cluster.tern("backup", "--to", backupIn(stage, "tuesday")));
    const restore = (name) => () => cluster.tern("restore", "--heir", "virginia", "--from", backupIn(stage, name));
    await operate(stage, "restore from a backup that lacks the region", false, restore("tuesday"));
    await operate(stage, "restore", true, restore("monday"));
    await loss.end();
    await inParallel([...saved, ...undone], 6, (update) => updates.attempt(update, heir));
  },
};
