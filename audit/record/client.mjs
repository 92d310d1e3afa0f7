// An HTTP client that writes down every attempt. All its processes share one monotonic clock.
import fs from 'node:fs';
import http from 'node:http';

const TIMEOUT_MS = 5000;
const OPEN_CALLS_PER_NODE = 4000;
const METHODS = {
  SingleLog: { write: 'append', read: 'entries' },
  MultiLog: { write: 'append', read: 'entries' },
  Counter: { write: 'increment', read: 'value' },
};
const OPTIONS = ['view', 'wait', 'move', 'ifVersion'];
const agent = new http.Agent({ keepAlive: true, maxFreeSockets: OPEN_CALLS_PER_NODE });

export const monotonicMs = () => Number(process.hrtime.bigint() / 1000n) / 1000;
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
export const isFinal = ({ status }) => status === 'confirmed' || status === 'rejected';
export const isUnapplied = ({ status }) => status === 'refused' || status === 'unsent';

/** Resolves to {code, text}, or to {error}. It never rejects. */
export function exchange(url, method = 'GET', body = '', headers = {}) {
  return new Promise((resolve) => {
    const finish = (outcome) => (clearTimeout(timer), resolve(outcome));
    const fail = (error) => finish({ error: error.code ?? error.message, syscall: error.syscall });
    const request = http.request(url, { method, headers, agent }, (response) => {
      const chunks = [];
      response.on('data', (chunk) => chunks.push(chunk)).on('error', fail);
      response.on('end', () =>
        finish({ code: response.statusCode, text: Buffer.concat(chunks).toString() }),
      );
    });
    const timer = setTimeout(() => request.destroy(new Error('timeout')), TIMEOUT_MS);
    request.on('error', fail).end(body);
  });
}

function send(base, call) {
  if (call.op === 'receipt') return exchange(`${base}/v1/receipts/${call.receipt}`);
  const query = OPTIONS.filter((name) => name in call).map((name) => `${name}=${call[name]}`);
  const path = `/v1/actors/${call.type}/${call.key}/${METHODS[call.type][call.op]}`;
  const writes = call.op === 'write';
  return exchange(
    base + path + (query.length ? `?${query.join('&')}` : ''),
    'POST',
    writes && call.type !== 'Counter' ? JSON.stringify([call.id]) : '[]',
    writes ? { 'Idempotency-Key': `${call.key}:${call.id}` } : {},
  );
}

function interpret({ code, text, error, syscall }) {
  if (error) return { status: syscall === 'connect' ? 'unsent' : 'broken', reason: error };
  try {
    return { code, ...JSON.parse(text) };
  } catch {
    return { code, status: 'garbled', reason: text.slice(0, 200) };
  }
}

export class Client {
  #file;
  #lines = [];
  #nodes;

  constructor(run, path) {
    this.run = run;
    this.#file = fs.openSync(path, 'a');
    this.#nodes = new Map(
      run.regions.map(({ name, nodes }) => [name, nodes.map((n) => ({ ...n, open: 0, downMs: -1e9 }))]),
    );
  }

  nowMs() {
    return Math.round((monotonicMs() - this.run.originMs) * 1000) / 1000;
  }

  /** Like a load balancer, passes over nodes that just declined a connection, but not silent ones. */
  pickNode(region) {
    const nodes = this.#nodes.get(region);
    const now = this.nowMs();
    const usable = nodes.filter((n) => now - n.downMs > 500 && n.open < OPEN_CALLS_PER_NODE);
    return usable[Math.floor(Math.random() * usable.length)];
  }

  /** Makes one attempt through some node of the region, and returns what was recorded. */
  async attempt(region, call) {
    const node = this.pickNode(region);
    const startMs = this.nowMs();
    let answer = { status: 'unsent', reason: 'no node' };
    if (node) {
      node.open++;
      answer = interpret(await send(node.http, call));
      node.open--;
      if (answer.status === 'unsent') node.downMs = this.nowMs();
    }
    const attempt = { ...call, region, node: node?.name, startMs, endMs: this.nowMs(), ...answer };
    this.note(attempt);
    return attempt;
  }

  note(record) {
    if (this.#lines.push(JSON.stringify(record)) >= 500) this.flush();
  }

  flush() {
    if (this.#lines.length) fs.writeSync(this.#file, `${this.#lines.splice(0).join('\n')}\n`);
  }
}
