// What the wider scenarios share.

import { request } from "../caller.mjs";
import { fingerprint } from "../../digest.mjs";
import { anyOf, inParallel, until, wait } from "../tools.mjs";

export const range = (count) => [...Array(count).keys()];

export const decided = (answer) => answer.status === "confirmed" || answer.status === "rejected";

/** Does the work again and again, at most so often a second, until the time is up. */
export async function keepDoing(seconds, rate, work) {
  const end = performance.now() + seconds * 1000;
  for (let i = 0; performance.now() < end; i++) await Promise.all([work(i), wait(1 / rate)]);
}

/** As Promise.all, but if one fails the others end first, so that none is still updating when the actors are read back. */
export const together = (jobs) => Promise.allSettled(jobs).then(() => Promise.all(jobs));

export class Ordeals {
  constructor({ recorder, cluster, caller, updates, load }) {
    Object.assign(this, { recorder, cluster, caller, updates, load });
  }

  /** An ordeal is no fault, and excuses nothing. `line` is broken if it ends a node, or costs bystanders their service. */
  async undergo(line, name, work) {
    const from = this.recorder.now();
    const running = this.cluster.nodes.filter((node) => this.cluster.running(node.name));
    try {
      await work();
      await wait(2);
    } finally {
      const ended = running.map((node) => node.name).filter((node) => !this.cluster.running(node));
      this.recorder.write({ event: "ordeal", line, name, from, until: this.recorder.now(), ended });
    }
  }

  /** An update of a list that is read back in the end. `more` are the arguments behind its number. */
  update(region, type, key, method, more = [], /** @type {Record<string, unknown>} */ { keyed = false, ...options } = {}) {
    return this.updates.create(region, { ...this.load.use(region, type, key), method, args: (number) => [number, ...more], ...options }, { keyed });
  }

  /** Makes an update once, and has its receipt followed. */
  attempt(region, ...rest) {
    return this.updates.attempt(this.update(region, ...rest), region);
  }

  /** Repeats an update under a key until it has a verdict, and gives the update. */
  async insist(region, type, key, method = "append", more = [], options = {}) {
    const update = this.update(region, type, key, method, more, { ...options, keyed: true });
    await until(15, () => this.updates.attempt(update, region).then((it) => decided(it) || it.status === "invalid"));
    return update;
  }

  /** An update that sends `count` letters, whose numbers no update has. */
  sendMany(region, first, count, chore) {
    const to = this.load.use(region, "Purse", `receiver-${first}`).key;
    const call = { ...this.load.use(region, "Purse", `sender-${first}`), method: "sendMany", args: () => [first, count, to, chore] };
    return this.updates.submit(region, call, { keyed: true });
  }

  /** Makes tentative updates, `width` at a time. Their receipts are too many to follow, so it gives a function that asks once they are due. */
  async pileUp(region, { count, width, seconds }, updateOf) {
    const end = performance.now() + seconds * 1000;
    const taken = [];
    await inParallel(range(count), width, async (i) => {
      if (performance.now() > end) return;
      const update = updateOf(i);
      const answer = await this.caller.call(this.caller.pick(region), { ...update.call, wait: "tentative", piled: true });
      if (answer.receipt) taken.push({ update, answer });
      else await wait(0.02);
    });
    const ask = ({ update, answer }) => this.caller.receipt(this.caller.pick(region), update.call, answer.receipt);
    return async () => {
      const drained = taken.length > 0 && (await until(30, async () => decided(await ask(taken.at(-1))), 0.5));
      // If it has not drained, one receipt tells as much as all.
      const open = drained ? [] : taken.splice(0).slice(-1);
      await inParallel(taken, 8, async (it) => decided(await ask(it)) || open.push(it));
      for (const { update, answer } of open) this.updates.heard(update, region, answer);
    };
  }

  /** Records a fingerprint of each text that the actor keeps. */
  async readTexts(type, key) {
    let answer;
    const ask = () => request(anyOf(this.cluster.nodes), "POST", `/v1/actors/${type}/${key}/texts?view=latest`);
    await until(10, async () => (answer = await ask()).status === "confirmed");
    const texts = answer.result && Object.fromEntries(Object.entries(answer.result).map(([entry, text]) => [entry, fingerprint(text)]));
    this.recorder.write({ event: "texts", type, key, at: this.recorder.now(), status: answer.status, reason: answer.reason, texts });
  }
}
