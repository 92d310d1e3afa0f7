// Secured clusters. The load is a service's, and the players beside it mean harm or meet bugs.

import https from "node:https";
import { request } from "../caller.mjs";
import { execute, TERN } from "../cluster.mjs";
import { inParallel, wait } from "../tools.mjs";
import { keepDoing, range, together } from "./ordeals.mjs";
import { openWire, track, watch } from "./wire.mjs";

/** Strangers and players try what they may not. Then players do their worst within what they may. No node is harmed on purpose. */
export const players = {
  secure: true,
  scale: 0.5,

  async during(stage) {
    const { cluster, ordeals } = stage;
    const [virginia, oregon, frankfurt] = cluster.regions;
    // A query of an unknown name asks the directory, which alone would keep these players under their rate.
    await Promise.all(["plain", "respelled", "chunked"].map((who) => ordeals.insist(oregon, "Ledger", who)));
    await ordeals.undergo("R80", "strangers and trespassers", () => together([trespass(stage, virginia), exceedRate(stage, oregon.nodes[0])]));
    await ordeals.undergo("R83", "players within their limits", () => together([
      ...virginia.nodes.map((node) => sendOnWire(stage, node, "long keys", 1, { seconds: 8, rate: 3 }, (i) => track(`public-${i}`.padEnd(70_000, "k"), 1, 0))),
      sendOnWire(stage, oregon.nodes[0], "watches that end at once", 1, { seconds: 20, rate: 40, recordBytes: 4000 }, always(watch("public-0", Buffer.alloc(1_400_000)))),
      sendOnWire(stage, oregon.nodes[1], "tracks of new boards", 20, { seconds: 20, rate: 50 }, (i, player) => track(`public-${player}-${i}`.padEnd(1000, "k"), 1, 100)),
      ...frankfurt.nodes.map((node) => sendOnWire(stage, node, "tracks of many lost updates", 2, { seconds: 20, rate: 6 }, lostInRuns)),
      keepDoing(20, 20, (i) => ordeals.attempt(i % 2 ? virginia : oregon, "Ledger", "mover", "append", [], { as: "mover", move: "here", tag: "hostile" })),
    ]));
  },
};

const always = (message) => () => message;
const EVENS = range(16_384).map((i) => 2 * i);

/** Has every other update of 50 clients recorded as lost, on several boards, and then asks for all their verdicts at once. */
function lostInRuns(i, player) {
  const of = (client, except) => track(`public-${player}-${client % 6}`, client, 32_767, except);
  return i < 100 ? of(i >> 1, i % 2 ? [] : EVENS) : Buffer.concat(range(50).map((client) => of(client)));
}

async function sendOnWire({ recorder, cluster }, node, what, count, { seconds, rate, recordBytes }, messageOf) {
  let heard = 0;
  await Promise.all(range(count).map(async (player) => {
    await wait(player / 5);
    const wire = await openWire(node, cluster.tokens.of(`${what}-${player}`), recordBytes);
    await keepDoing(seconds - player / 5, rate, (i) => wire.send(messageOf(i, player)));
    heard += wire.heard;
    wire.close();
  }));
  recorder.write({ event: "wire", node: node.name, what, at: recorder.now(), bytesHeard: heard });
}

async function trespass({ recorder, cluster, caller, updates, ordeals }, region) {
  const { tokens } = cluster;
  const note = (who, what, { code, reason }) => recorder.write({ event: "trespass", who, what, at: recorder.now(), code, reason });
  const ask = async (who, token, method, path) => {
    note(who, `${method} ${path}`, await request(caller.pick(region), method, path, { token }));
    await wait(0.1);
  };
  const [header, claims] = tokens.of("ana").split(".");
  const forged = `${header}.${claims}.${tokens.of("mallory").split(".")[2]}`;
  const unsigned = `${Buffer.from('{"alg":"none"}').toString("base64url")}.${claims}.`;
  const brief = tokens.sign("ana", [], 2);
  await request(region.nodes[0], "POST", "/v1/actors/Ledger/ana/mark", { token: brief });

  for (const token of [null, forged, unsigned]) {
    for (const [method, path] of [["POST", "/v1/actors/Ledger/ana/mark"], ["GET", "/metrics"], ["POST", "/v1/admin/node/evict"]]) await ask("stranger", token, method, path);
  }
  const { receipt } = await ordeals.attempt(region, "Board", "public-0", "append", [], { as: "ana", wait: "tentative" });
  for (const [method, path] of [["POST", "/v1/actors/Ledger/ana/mark"], ["POST", "/v1/actors/Ledger/public-0/mark?move=here"], ["GET", "/v1/status"],
    ["GET", "/v1/admin/letters"], ["GET", `/v1/receipts/${receipt}`]]) await ask("player", tokens.of("mallory"), method, path);
  note("player", "an update of another's actor", await ordeals.attempt(region, "Ledger", "ana", "append", [], { as: "mallory", tag: "hostile" }));

  // Two subjects that use one key make two calls.
  for (const type of ["Ledger", "Board"]) {
    for (const as of ["mallory", "ana"]) {
      const update = ordeals.update(region, type, "public-1", "append", [], { as, tag: "shared-key" });
      update.call.idempotencyKey = "order-17";
      await updates.attempt(update, region);
    }
  }
  await wait(3);
  note("expired", "a token that was good", await request(region.nodes[0], "POST", "/v1/actors/Ledger/ana/mark", { token: brief }));
}

/** Each of three players calls one node as fast as it answers. */
function exceedRate({ recorder, cluster }, server) {
  const seconds = 5;
  const respelled = (token, n) => token + [...n.toString(4)].map((digit) => "!#$%"[digit]).join("");
  const padded = `[]${" ".repeat(400_000)}`;
  return Promise.all([
    ["plain", 1, (token) => ({ token })],
    ["respelled", 1, (token, n) => ({ token: respelled(token, n) })],
    ["chunked", Math.floor(padded.length / 4096), (token) => ({ token, body: padded, headers: { "Transfer-Encoding": "chunked" } })],
  ].map(async ([who, weight, optionsOf]) => {
    const node = { ...server, agent: new https.Agent({ keepAlive: true, ca: server.ca }) };
    const from = recorder.now();
    let [sent, served] = [0, 0];
    await Promise.all(range(3).map(() => keepDoing(seconds, 100, async () => {
      const { code } = await request(node, "POST", `/v1/actors/Ledger/${who}/mark`, optionsOf(cluster.tokens.of(who), sent++));
      if (code === 200) served++;
    })));
    recorder.write({ event: "rate", who, from, until: recorder.now(), served, weight, connections: 3 });
  }));
}

const BUGS = ["THROW", "SPIN", "BLOCK", "HOARD"];

/** Updates and letters spin, block, hoard and throw, also behind a cut. An honest player goes on calling the same method. */
export const runaway = {
  secure: true,
  scale: 0.5,

  async during({ cluster, faults, updates, ordeals }) {
    const [virginia, oregon, frankfurt] = cluster.regions;
    const work = (region, type, key, chore, as, options) => ordeals.update(region, type, `public-${key}`, "appendAndDo", [chore], { as, chore, tag: "hostile", ...options });
    const honestly = (seconds) => Promise.all(["Ledger", "Board"].map((type) => keepDoing(seconds, 8, (i) =>
      updates.attempt(work(virginia, type, i % 2, "NOTHING", "ana", { tag: "honest", wait: "tentative" }), virginia))));
    for (const [type, key] of [["Ledger", 0], ["Ledger", 1], ["Board", 0], ["Board", 1], ["Board", "far"]]) await ordeals.insist(virginia, type, `public-${key}`);
    await ordeals.insist(oregon, "Board", "public-far");

    await ordeals.undergo("R75", "runs that must be stopped", () => together([
      honestly(14),
      ordeals.sendMany(frankfurt, 1_000_000, 35, "SPIN"),
      inParallel(range(16), 1, async (i) => {
        await updates.attempt(work(virginia, i < 8 ? "Ledger" : "Board", i % 2, BUGS[i % 4], i < 8 ? "mallory" : "trudy"), virginia);
        await wait(0.4);
      }),
    ]));

    // A call that is turned away under a ban leaves its key unused.
    const held = work(virginia, "Ledger", 0, "NOTHING", "mallory", { keyed: true, tag: "banned" });
    await updates.attempt(held, virginia);
    await execute(TERN, ["quarantine", "release", "--dir", cluster.dir, "all"]);
    await wait(2);
    await updates.attempt(held, virginia);

    await ordeals.undergo("R75", "runs that must be stopped within a backlog", async () => {
      const cut = await faults.cut(["oregon"]);
      const ask = await ordeals.pileUp(oregon, { count: 2000, width: 8, seconds: 6 }, (i) =>
        (i % 700 === 300 ? work(oregon, "Board", "far", "SPIN", `eve-${i}`) : work(oregon, "Board", "far", "NOTHING", undefined, { tag: "backlog" })));
      await cut.end();
      await ask();
    });
  },
};
