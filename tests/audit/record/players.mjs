// Players who call the audit's faulty actors (see actors/Trap.java). Every attempt is written down, for check/bad-code.mjs.
import fs from 'node:fs';
import { exchange, interpret, isFinal, sleep } from './client.mjs';

const PATIENCE_MS = 40_000;
export const isDecided = (answer) => isFinal(answer) || answer.status === 'invalid';

export class Players {
  #turn = 0;

  constructor(cluster, tokens) {
    this.cluster = cluster;
    this.tokens = tokens;
  }

  note(kind, facts) {
    const record = { op: 'bad-code', kind, atMs: this.cluster.nowMs(), ...facts };
    fs.appendFileSync(`${this.cluster.folder}/../bad-code.ndjson`, `${JSON.stringify(record)}\n`);
    return record;
  }

  /** `call` is {player, type, key, method, id, how, region?, query?}. With `receipt`, only that is asked for. */
  async attempt(call) {
    const { player, type, key, method, id, how, region = 'virginia', query = '', receipt } = call;
    const names = this.cluster.names(region);
    const { name, http } = this.cluster.node(names[this.#turn++ % names.length]);
    const headers = { Authorization: `Bearer ${this.tokens[player]}` };
    const keyed = id && method !== 'look' ? { ...headers, 'Idempotency-Key': id } : headers;
    const startMs = this.cluster.nowMs();
    const reply = await (receipt
      ? exchange(`${http}/v1/receipts/${receipt}`, 'GET', '', headers)
      : exchange(`${http}/v1/actors/${type}/${key}/${method}${query}`, 'POST', JSON.stringify(id ? [id, how] : []), keyed));
    return this.note('call', { ...call, node: name, startMs, ...interpret(reply) });
  }

  /** Repeats the call, or follows its receipt, until it is decided or patience ends. */
  async insist(call, satisfied = isDecided) {
    const giveUpMs = this.cluster.nowMs() + PATIENCE_MS;
    for (let receipt = call.receipt; ; await sleep(100)) {
      const answer = await this.attempt({ ...call, receipt });
      if (satisfied(answer) || this.cluster.nowMs() > giveUpMs) return answer;
      receipt ??= answer.receipt;
    }
  }
}
