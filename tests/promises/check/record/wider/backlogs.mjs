// Long backlogs, and the largest of everything.

import { wait } from "../tools.mjs";
import { range, together } from "./ordeals.mjs";

const MIB = 1 << 20;
/** A call with this text stays within the 1 MiB that its arguments may have. */
const LARGEST_TEXT = { text: "0123456789abcdef", times: MIB / 16 - 4 };
const LARGEST_CHARS = LARGEST_TEXT.times * 16;

/** Has the first region order these boards, and gives the second a copy of each. */
async function share(ordeals, home, away, keys) {
  await Promise.all(keys.map(async (key) => {
    for (const region of [home, away]) await ordeals.insist(region, "Board", key);
  }));
}

/** Seconds of work pile up in a cut-off region, whose hosts then die in turn. Then come letters, and more than a sequencer can order. */
export const backlogs = {
  async during({ cluster, faults, ordeals }) {
    const [virginia, oregon, frankfurt] = cluster.regions;
    await share(ordeals, virginia, oregon, ["costly", "closing", "hot"]);
    await ordeals.insist(virginia, "Board", "closing", "appendAndGrow", [100_000]);
    await ordeals.insist(oregon, "Board", "closing");

    await ordeals.undergo("R9", "the backlogs of a cut", async () => {
      const cut = await faults.cut(["oregon"]);
      const backlogs = await Promise.all([
        ordeals.pileUp(oregon, { count: 1500, width: 4, seconds: 8 }, () => ordeals.update(oregon, "Board", "costly", "appendAndDo", ["COMPUTE"], { tag: "backlog" })),
        ordeals.pileUp(oregon, { count: 480, width: 16, seconds: 8 }, () => ordeals.update(oregon, "Board", "closing", "appendIfOpen", [], { tag: "backlog" })),
      ]);
      await ordeals.insist(virginia, "Board", "closing", "appendAndClose");
      // Two deaths in turn move most shards.
      for (const node of ["oregon-2", "oregon-3"]) await (await faults.kill(node)).last(0);
      await cut.end();
      await Promise.all(backlogs.map((ask) => ask()));
    });

    await ordeals.undergo("R9", "a backlog of letters, and an actor that is offered too much", async () => {
      await ordeals.sendMany(frankfurt, 1_000_000, 2000, "COMPUTE");
      const backlogs = await Promise.all(cluster.regions.map((region) => ordeals.pileUp(region, { count: 2000, width: 2, seconds: 8 },
        () => ordeals.update(region, "Board", "hot", "appendAndDo", ["COMPUTE"], { tag: "hostile" }))));
      await Promise.all(backlogs.map((ask) => ask()));
    });
  },
};

/** The largest keys, arguments, states and results, through a move and a death. Then a cut-off region is sent more than its heaps hold. */
export const large = {
  async during({ cluster, faults, ordeals }) {
    const [virginia, oregon, frankfurt] = cluster.regions;
    const keep = (region, type, options) => ordeals.insist(region, type, "full", "appendAndKeep", [LARGEST_CHARS], { ...LARGEST_TEXT, ...options });
    await ordeals.undergo("R27", "the largest states", () => Promise.all(["Ledger", "Board"].map(async (type) => {
      await ordeals.insist(oregon, type, "é".repeat(512), "append", [], { tag: "largest" });
      for (const i of range(7)) await keep(cluster.regions[i % 3], type, { tag: "largest" });
      await ordeals.insist(virginia, type, "full", "appendAndKeep", [MIB - 8192], { ...LARGEST_TEXT, tag: "largest" });
      await keep(virginia, type, { tag: "overfilling" });
      await ordeals.insist(frankfurt, type, "full", "append", [], { tag: "largest", move: type === "Ledger" ? "here" : undefined });
    })));

    const many = range(40).map((i) => `heavy-${i}`);
    await share(ordeals, virginia, oregon, ["sink", "swelling", ...many]);
    await ordeals.insist(virginia, "Board", "sink", "appendAndGrow", [32_000]);
    await ordeals.undergo("R38", "large updates in a cut", async () => {
      const cut = await faults.cut(["oregon"]);
      const send = (key, chars) => ordeals.update(oregon, "Board", key, "appendAndKeep", [chars], { text: "0123456789", times: 10_000, tag: "hostile" });
      const [sink, heavy, swelling] = await together([
        ordeals.pileUp(oregon, { count: 6000, width: 3, seconds: 15 }, () => send("sink", 0)),
        ordeals.pileUp(oregon, { count: 800, width: 1, seconds: 15 }, (i) => send(many[i % many.length], 100_000)),
        ordeals.pileUp(oregon, { count: 150, width: 1, seconds: 15 }, () => ordeals.update(oregon, "Board", "swelling", "appendAndGrow", [100_000], { tag: "hostile" })),
        wait(5).then(() => faults.kill("frankfurt-2")).then((it) => it.last(1)),
      ]);
      await cut.end();
      await Promise.all([sink(), heavy(), swelling()]);
    });
    for (const [type, key] of [["Ledger", "full"], ["Board", "full"], ["Board", many[0]]]) await ordeals.readTexts(type, key);
  },
};
