// Updates on a socket under numbered keys, kept as clients/README.md tells a client to.

import crypto from "node:crypto";
import { between, chance, wait } from "./tools.mjs";

/**
 * @typedef {import("./socket.mjs").SocketCaller} SocketCaller
 * @typedef {{ status: string, receipt?: string }} Answer
 */

const RETRIES = 3;

/** Counts each actor's updates, and knows which have not ended. */
class Stream {
  #name = crypto.randomBytes(8).toString("hex");
  /** @type {Map<string, { last: number, open: Set<number> }>} */
  #actors = new Map();

  /** @type {(regionId: number, actor: string) => { key: string, end: () => void }} */
  take(regionId, actor) {
    const numbers = this.#actors.get(actor) ?? { last: 0, open: new Set() };
    this.#actors.set(actor, numbers);
    const number = ++numbers.last;
    numbers.open.add(number);
    return { key: `tern#${regionId}.${this.#name}.${number}.${Math.min(...numbers.open)}`, end: () => numbers.open.delete(number) };
  }
}

/** One client of one region. It sends on one socket, and repeats on another. */
export class NumberedCaller {
  #stream = new Stream();

  /**
   * @param {import("./updates.mjs").Updates} updates
   * @param {object} region
   * @param {[SocketCaller, SocketCaller]} sockets
   */
  constructor(updates, region, sockets, { pooled = false } = {}) {
    this.pooled = pooled;
    this.updates = updates;
    this.region = region;
    this.sockets = sockets;
  }

  /** @param {{ type: string, key: string }} call */
  async submit(call) {
    const [socket, other] = this.sockets;
    if (!socket.usable) return;
    const stream = this.#stream;
    const { key, end } = stream.take(socket.regionId, `${call.type}/${call.key}`);
    const update = this.updates.create(this.region, call, { keyed: false });
    update.call.idempotencyKey = this.pooled ? `${key}.${socket.pool}.${Math.floor(Date.now() / 1000)}` : key;
    /** @type {Answer[]} */
    const answers = [];
    const heard = (/** @type {string[]} */ ...statuses) => answers.some((it) => statuses.includes(it.status));
    const send = async (/** @type {SocketCaller} */ on, more = {}) => {
      if (on.usable) answers.push(this.updates.heard(update, this.region, await on.call({ ...update.call, ...more })));
    };

    // An update that has a receipt is not to be repeated before its verdict, so only a single-instance one races with itself.
    await (call.type === "Ledger" && chance(0.2) ? Promise.all([send(socket), send(other)]) : send(socket, { fresh: true }));
    for (let tries = 0; tries < RETRIES && !heard("confirmed", "rejected", "invalid") && !answers.some((it) => it.receipt); tries++) {
      await wait(between(0.05, 1));
      await send(tries % 2 ? socket : other, { fresh: !heard("in_doubt", "no_answer") });
    }
    if (heard("confirmed", "rejected") || answers.every((it) => it.status === "refused")) end();
    else if (stream === this.#stream) this.#stream = new Stream();

    // A straggler may be below the floor by now, so it is owed no outcome. It must not be applied again.
    if (heard("confirmed") && chance(0.15)) await wait(between(0, 3)).then(() => send(other, { tag: "hostile" }));
  }
}
