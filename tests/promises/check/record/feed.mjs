// A consumer of the change feed of the ledgers, which asks any node for one batch at a time.

import { anyOf, until, wait } from "./tools.mjs";

const PATIENCE_MS = 10_000;
const CATCH_UP_S = 30;

export class FeedConsumer {
  #cursor = "";
  #stopped = false;
  #following;

  /**
   * @param {import("./recorder.mjs").Recorder} recorder
   * @param {import("./cluster.mjs").Cluster} cluster
   */
  constructor(recorder, cluster) {
    this.recorder = recorder;
    this.cluster = cluster;
    this.#following = this.#follow();
  }

  stop() {
    this.#stopped = true;
    return this.#following;
  }

  /** Once nothing changes any more, goes on until a batch has caught up. */
  async finish() {
    await this.stop();
    this.recorder.write({ event: "feed-end", caughtUp: await until(CATCH_UP_S, () => this.#takeBatch(), 0.05) });
  }

  async #follow() {
    while (!this.#stopped) await wait((await this.#takeBatch()) ? 1 : 0.3);
  }

  /** Gives whether it has caught up. */
  async #takeBatch() {
    const node = anyOf(this.cluster.nodes);
    const start = this.recorder.now();
    const { code, text } = await fetch(`http://127.0.0.1:${node.port}/v1/admin/changes/Ledger`, { method: "POST", body: this.#cursor, signal: AbortSignal.timeout(PATIENCE_MS) })
      .then(async (response) => ({ code: response.status, text: await response.text() }))
      .catch((error) => ({ code: 0, text: String(error) }));
    const asked = { node: node.name, start, end: this.recorder.now() };
    if (code !== 200) {
      this.recorder.write({ event: "feed-failure", ...asked, code, reason: text.slice(0, 300) });
      return false;
    }
    const [{ cursor, ...head }, ...changes] = text.trim().split("\n").map((line) => JSON.parse(line));
    this.#cursor = cursor;
    this.recorder.write({ event: "feed", ...asked, ...head, changes: changes.map(({ state, ...change }) => ({ ...change, digest: state?.digest })) });
    return head.caughtUp === true;
  }
}
