// An HTTP client that writes down every attempt. All its processes share one monotonic clock.
import fs from 'node:fs';
import http from 'node:http';
import https from 'node:https';
import tls from 'node:tls';
import { PacedAgent } from './handshakes.mjs';

const TIMEOUT_MS = 5000;
const OPEN_CALLS_PER_NODE = 4000;
const METHODS = {
  SingleLog: { write: 'append', read: 'entries' },
  MultiLog: { write: 'append', read: 'entries' },
  Counter: { write: 'increment', read: 'value' },
  Player: { read: 'profile' },
  Treasury: { read: 'gold' },
  Purse: { write: 'trade', read: 'statement' },
};
const OPTIONS = ['view', 'wait', 'move', 'ifVersion', 'minVersion'];
const POOL = { keepAlive: true, maxFreeSockets: OPEN_CALLS_PER_NODE };
const plain = new http.Agent(POOL);
const secure = new PacedAgent(POOL);
let secrets;
let secureContext;

export const monotonicMs = () => Number(process.hrtime.bigint() / 1000n) / 1000;
export const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
export const isFinal = ({ status }) => status === 'confirmed' || status === 'rejected';
export const isUnapplied = ({ status }) => status === 'refused' || status === 'unsent';

/** Tells an attempt on an actor from the other records: of watches, intruders, stalls and restores. */
export const isCall = ({ op, restored }) => (op === 'read' || op === 'write' || op === 'receipt') && !restored;

/** From now on trusts the authority `given.ca`, and shows the token `given.service`. */
export function useSecrets(given) {
  secrets = given;
  // One for each connection would cost more than its handshake.
  secureContext = given && tls.createSecureContext({ ca: given.ca });
}

/** A call that has no room waits in the caller, before its attempt begins. Without TLS there is always room. */
export const hasRoom = (node) => secure.hasRoom(node.http);

export function openRequest(url, options, onResponse) {
  if (!url.startsWith('https:')) return http.request(url, { agent: plain, ...options }, onResponse);
  return https.request(url, { agent: secure, secureContext, ...options }, onResponse);
}

const credentials = () => (secrets ? { Authorization: `Bearer ${secrets.service}` } : {});

/** Resolves to {code, text}, or to {error}. It never rejects. */
export function exchange(url, method = 'GET', body = '', headers = credentials()) {
  return new Promise((resolve) => {
    const finish = (outcome) => (clearTimeout(timer), resolve(outcome));
    const fail = (error) => finish({ error: error.code ?? error.message, syscall: error.syscall });
    const request = openRequest(url, { method, headers }, (response) => {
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
  const query = OPTIONS.filter((name) => call[name] !== undefined).map((name) => `${name}=${call[name]}`);
  // A LargeLog behaves as a MultiLog does, so it is recorded and judged as one.
  const type = call.key.includes('-largelog') ? 'LargeLog' : call.type;
  const path = `/v1/actors/${type}/${call.key}/${call.method ?? METHODS[call.type][call.op]}`;
  const writes = call.op === 'write';
  return exchange(
    base + path + (query.length ? `?${query.join('&')}` : ''),
    'POST',
    JSON.stringify(call.args ?? (writes && call.type !== 'Counter' ? [call.id] : [])),
    { ...credentials(), ...(writes && { 'Idempotency-Key': `${call.key}:${call.id}` }) },
  );
}

export function interpret({ code, text, error, syscall }) {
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
    useSecrets(run.secrets);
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

  /** Makes one attempt through the named node or some node of the region, and returns what was recorded. */
  async attempt(region, call, nodeName) {
    const pick = () => (nodeName ? this.#nodes.get(region).find(({ name }) => name === nodeName) : this.pickNode(region));
    let node = pick();
    for (; node && !hasRoom(node); node = pick()) await sleep(10);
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
