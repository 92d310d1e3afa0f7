// Calls through Tern's own clients, and text that a door might change.

import path from "node:path";
import { kept, request } from "../caller.mjs";
import { SocketCaller } from "../socket.mjs";
import { anyOf, chance, skewed, until, wait } from "../tools.mjs";
import { buildTypeScriptClient, connectTypeScript, JavaClients } from "./libraries.mjs";
import { decided, range } from "./ordeals.mjs";

const PATIENCE_S = 20;
const TEXTS = ["plain", "Zoë", "提灯", "Ana🏮", "\u0000\u2028\"\\"];

/** The clients' nodes are killed and paused, a region is cut off, and then it stands still as a whole. */
export const clients = {
  prepare: (folder) => buildTypeScriptClient(path.join(folder, "typescript")),

  async during(stage) {
    const { cluster, faults, folder, ordeals, prepared } = stage;
    const java = new JavaClients(cluster, path.join(folder, "java-clients.log"));
    const players = [];
    try {
      await Promise.all([java.ask({ method: "start" }), sendOddText(stage)]);
      for (const [i, region] of cluster.regions.entries()) {
        // A client keeps to the region that answers first.
        const stray = cluster.regions[(i + 1) % 3].nodes[2];
        const asleep = await faults.pause(stray.name);
        const both = [await java.connect(`java-${region.name}`, [...region.nodes, stray]), connectTypeScript(prepared, `typescript-${region.name}`, [...region.nodes, stray])];
        await until(5, both[1].mint);
        await asleep.end();
        players.push(...both.map((client) => new Player(stage, region, client)));
      }
      await wait(3);
      await Promise.all([faults.kill("virginia-1").then((it) => it.last(1)), faults.pause("frankfurt-1").then((it) => it.last(3))]);
      await wait(2);
      const cut = await faults.cut(["oregon"]);
      await wait(2);
      await (await faults.pause("oregon-1", "oregon-2", "oregon-3")).last(6);
      await cut.last(2);
      await wait(4);
    } finally {
      await faults.endAll();
      await Promise.all(players.map((player) => player.stop()));
      for (const { client } of players) client.close();
      java.process.kill();
    }
    for (const type of ["Ledger", "Board"]) await ordeals.readTexts(type, "texts");
  },
};

/** Makes 25 calls a second through one client, without waiting for earlier ones. */
class Player {
  #open = new Set();
  #place = 0;
  #timers;

  constructor({ recorder, load, updates }, region, client) {
    Object.assign(this, { recorder, load, updates, region, client });
    this.where = { node: client.name, region: region.label, library: client.library };
    this.#timers = [setInterval(() => this.#keepOpen(this.#play()), 40), setInterval(() => this.#noteRegion(), 1000)];
  }

  stop() {
    this.#timers.forEach(clearInterval);
    return until(PATIENCE_S + 1, () => this.#open.size === 0);
  }

  #keepOpen(job) {
    this.#open.add(job);
    job.finally(() => this.#open.delete(job));
  }

  /** A minted key names the region in which it was minted. */
  async #noteRegion() {
    const regionOf = (key) => key?.split("~")[1];
    this.home ??= regionOf((await request(anyOf(this.region.nodes), "POST", "/v1/keys")).key);
    const found = regionOf(await this.client.mint());
    if (this.home && found) this.recorder.write({ event: "client-region", ...this.where, at: this.recorder.now(), home: this.home, found });
  }

  async #play() {
    const single = chance(0.35);
    const actor = this.load.use(this.region, single ? "Ledger" : "Board", `shared-${skewed(12)}`);
    if (chance(0.35)) return this.#call(single ? { ...actor, method: "mark" } : { ...actor, method: "entries", view: anyOf(["tentative", "confirmed", "latest"]) });
    const options = single ? { move: chance(0.03) ? "here" : undefined } : { wait: "tentative" };
    const { call } = this.updates.create(this.region, { ...actor, method: "append", ...options }, { keyed: chance(0.5) });
    let answer = await this.#call(call);
    if (answer.status !== "in_doubt" || !call.idempotencyKey) return;
    await until(30, async () => decided((answer = await this.#call(call))) || answer.receipt, 1);
  }

  async #call(call) {
    const { recorder, client } = this;
    const [start, stream, place] = [recorder.now(), client.stream(), ++this.#place];
    const silence = wait(PATIENCE_S).then(() => ({ answer: { status: "no_answer", reason: "the client is silent" } }));
    const { answer, verdict } = await Promise.race([client.call(call), silence]);
    // The TypeScript client's order does not reach from one connection to the next.
    const socket = stream === client.stream() ? stream : `${stream} ${place}`;
    recorder.write({ event: "call", ...this.where, socket, place, deadlineMs: client.deadlineMs, ...call, start, end: recorder.now(), ...kept(call, answer) });
    const { type, key, update } = call;
    if (answer.receipt) this.#keepOpen(verdict.then((it) => recorder.write({ event: "verdict", ...this.where, type, key, update, start, end: recorder.now(), ...it })));
    return answer;
  }
}

/** Each of these must be stored as it was sent, or be turned away. */
async function sendOddText({ recorder, cluster, load, updates, ordeals }) {
  const [region] = cluster.regions;
  const socket = new SocketCaller(recorder, region.nodes);
  const onSocket = async (update) => updates.heard(update, region, await socket.call(update.call));
  await until(5, () => socket.usable);
  for (const type of ["Ledger", "Board"]) {
    for (const text of TEXTS) await ordeals.insist(region, type, "texts", "appendAndKeep", [text.length], { text });
    await ordeals.insist(region, type, "texts", "appendAndKeep", [4], { text: "Ana🏮" });
    await ordeals.attempt(region, type, "texts", "appendAndKeep", [3], { text: "Zoë", encoding: "latin1", wrong: true });
    load.use(region, type, "Ana?");
    await onSocket(updates.create(region, { type, key: "Ana\ud83c", method: "append", tag: "hostile" }, { keyed: false }));
    for (const half of ["\ud83c", "\ud83d"]) {
      const update = ordeals.update(region, type, "halves", "append", [], { tag: "hostile", wait: "tentative" });
      await onSocket({ ...update, call: { ...update.call, idempotencyKey: `half-${half}` } });
    }
    for (const i of range(3)) {
      const update = ordeals.update(region, type, "doors", "append", [], { wait: "tentative" });
      update.call.idempotencyKey = `${TEXTS[i + 1]}-${update.call.update}`;
      await updates.attempt(update, region);
      await onSocket(update);
    }
  }
  socket.stop();
}
