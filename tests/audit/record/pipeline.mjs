// One WebSocket that sends bursts of updates to a list without waiting, with and without idempotency keys,
// and reads it in between. Each message is recorded as an attempt, with its `socket` and its place `sent` there.
import { backOff, below, chance, client, loading, oneOf, patient, regions, run } from './caller.mjs';
import { isFinal, sleep } from './client.mjs';
import { openSocket } from './socket.mjs';

const LIFE_MS = 12_000;
const TIMEOUT_MS = 5000;
const BURST = 12;
let serial = 0;

class Pipeline {
  #waiting = new Map();
  #sent = 0;
  /** The tentative answers whose verdicts have yet to come, by the id of their message. */
  undecided = new Map();
  refused = [];
  welcome = false;

  constructor(region, node, number) {
    this.where = { region, node: node.name, socket: number };
    this.wire = openSocket(node.http, { id: 0, op: 'hello', token: run.secrets?.service }, (message) => this.#hear(message));
  }

  send(call) {
    const sent = ++this.#sent;
    this.#waiting.set(sent, { call, attempt: { ...call, ...this.where, sent, startMs: client.nowMs() } });
    const { type: actor, key, id, view, op, unkeyed } = call;
    const what = op === 'read'
      ? { method: 'entries', args: [], view }
      : { method: 'append', args: [id], ...(!unkeyed && { idempotencyKey: `${key}:${id}` }) };
    this.wire.send({ id: sent, op: 'call', actor, key, ...what });
  }

  #hear({ id: sent, ...answer }) {
    if (sent === 0) return void (this.welcome = answer.status === 'ok');
    const endMs = client.nowMs();
    const accepted = this.undecided.get(sent);
    if (accepted) {
      const { type, key, id, receipt, startMs } = accepted;
      client.note({ op: 'receipt', type, key, id, receipt, ...this.where, pushed: true, startMs, endMs, ...answer });
      if (isFinal(answer)) this.undecided.delete(sent);
      return;
    }
    if (!this.#waiting.has(sent)) return;
    const { call, attempt } = this.#waiting.get(sent);
    this.#waiting.delete(sent);
    client.note({ ...attempt, endMs, ...answer });
    if (answer.receipt && !isFinal(answer)) this.undecided.set(sent, { ...attempt, ...answer });
    if (call.id && !call.unkeyed && ['refused', 'in_doubt'].includes(answer.status)) this.refused.push(call);
  }

  get busy() {
    return this.#waiting.size > 0;
  }

  get alive() {
    const [oldest] = this.#waiting.values();
    return !this.wire.closed && !(client.nowMs() - oldest?.attempt.startMs > TIMEOUT_MS);
  }

  close() {
    this.wire.close();
    for (const { attempt } of this.#waiting.values()) client.note({ ...attempt, endMs: client.nowMs(), status: 'broken' });
  }
}

async function pursue({ type, key, id, receipt, region }) {
  for (let tries = 1; patient(); tries++) {
    await backOff(tries);
    if (isFinal(await client.attempt(region, { op: 'receipt', type, key, id, receipt }))) return;
  }
}

export async function pipeline() {
  const region = oneOf(regions);
  const node = client.pickNode(region);
  if (!node) return;
  const number = serial++;
  // Two sockets share each list, mostly from different regions.
  const list = { type: 'MultiLog', key: `${run.id}-pipe${number >> 1}` };
  const line = new Pipeline(region, node, number);
  const endMs = client.nowMs() + LIFE_MS;
  for (let count = 0; line.alive && loading() && client.nowMs() < endMs; await sleep(below(800))) {
    if (!line.welcome) continue;
    line.refused.splice(0).filter(() => chance(0.5)).forEach((call) => line.send({ ...call, retry: true }));
    for (let left = below(BURST); left >= 0; left--) {
      line.send({ ...list, op: 'write', id: `s${number}.${count++}`, ...(chance(0.5) && { unkeyed: true }) });
    }
    for (const view of [oneOf(['tentative', 'latest']), 'confirmed']) {
      await sleep(below(150));
      if (line.alive) line.send({ ...list, op: 'read', view });
    }
  }
  while (line.alive && line.busy) await sleep(20);
  line.close();
  await Promise.all([...line.undecided.values()].map(pursue));
}
