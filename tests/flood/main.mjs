// Measures how many of the bystanders' calls stay on time while one client floods a secured region.
// journal/fair-shares.md says how to read it.
//
//   node tests/flood/main.mjs [--cores 0-1] [--seconds 15] [--tern ./tern] [--from 127.0.0.2] [FLOOD...]
//
// The three nodes share --cores. Bystanders call from 127.0.0.1, and the flood comes from --from.
import { execFileSync, fork } from 'node:child_process';
import { once } from 'node:events';
import fs from 'node:fs';
import https from 'node:https';
import os from 'node:os';
import path from 'node:path';
import { setTimeout as sleep } from 'node:timers/promises';
import tls from 'node:tls';
import { fileURLToPath } from 'node:url';
import { parseArgs } from 'node:util';

const CONNECTIONS_A_NODE = 200;
const PIPELINED = 64;
const BYSTANDERS = 10;
const CALL_EVERY_MS = 20;
const ON_TIME_MS = 500;
const GIVE_UP_MS = 5000;
const WARM_UP_S = 10;

const self = fileURLToPath(import.meta.url);
const call = (token) =>
  'POST /v1/actors/Player/mallory/gold HTTP/1.1\r\nHost: 127.0.0.1\r\n' +
  `${token ? `Authorization: Bearer ${token}\r\n` : ''}Content-Length: 2\r\n\r\n[]`;
const forge = (token) => token.slice(0, -20) + 'A'.repeat(10) + token.slice(-10);
const FLOODS = {
  none: () => '',
  'no-token': () => call(''),
  forged: (token) => call(forge(token)),
  readyz: () => 'GET /readyz HTTP/1.1\r\nHost: 127.0.0.1\r\n\r\n',
  player: call,
  handshakes: () => 'GET /healthz HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: close\r\n\r\n',
};

/** Runs in a process for each node, so that it delays no bystander's clock. It always reconnects. */
function flood({ port, from, request }) {
  const batch = Buffer.from(request.repeat(request.includes('close') ? 1 : PIPELINED));
  const secureContext = tls.createSecureContext();
  let answers = 0;
  const connect = () => {
    const to = { host: '127.0.0.1', port, localAddress: from, rejectUnauthorized: false };
    const socket = tls.connect({ ...to, secureContext }, () => socket.write(batch));
    let owed = PIPELINED;
    socket.on('data', (bytes) => {
      const count = bytes.toString('latin1').split('HTTP/1.1 ').length - 1;
      answers += count;
      if ((owed -= count) < PIPELINED / 2) {
        owed += PIPELINED;
        socket.write(batch);
      }
    });
    socket.on('error', () => {}).on('close', connect);
  };
  for (let i = 0; request && i < CONNECTIONS_A_NODE; i++) connect();
  process.once('message', () => process.send(answers, () => process.exit()));
}

/** Calls at a steady rate whatever the answers, and returns how long each took to be confirmed. */
async function play(ports, tokens, agent, seconds) {
  const calls = [];
  const start = performance.now();
  for (let i = 0; i < (seconds * 1000) / CALL_EVERY_MS; i++) {
    const due = start + i * CALL_EVERY_MS;
    await sleep(Math.max(0, due - performance.now()));
    const player = i % BYSTANDERS;
    const options = {
      agent,
      host: '127.0.0.1',
      port: ports[i % ports.length],
      method: 'POST',
      path: `/v1/actors/Player/p${player}/${i % 7 < 3 ? 'login' : 'gold'}`,
      headers: { Authorization: `Bearer ${tokens[player]}` },
      signal: AbortSignal.timeout(GIVE_UP_MS),
    };
    calls.push(
      new Promise((done) =>
        https
          .request(options, (response) => {
            response.on('error', () => {}).resume();
            done(response.statusCode === 200 ? performance.now() - due : Infinity);
          })
          .on('error', () => done(Infinity))
          .end('[]'),
      ),
    );
  }
  return Promise.all(calls);
}

async function measure(name, { tern, cores, from, seconds }) {
  const dir = fs.mkdtempSync(path.join(os.tmpdir(), 'tern-flood-'));
  const run = (...words) => execFileSync(tern, [...words, '--dir', dir], { encoding: 'utf8' }).trim();
  const flooders = [];
  try {
    run('up', '--secure', '--regions', '1', '--nodes', '3', '--loops', '1');
    const { nodes } = JSON.parse(fs.readFileSync(path.join(dir, 'cluster.json'))).regions[0];
    const ports = nodes.map((node) => Number(new URL(node.http).port));
    const tokens = Array.from({ length: BYSTANDERS }, (_, i) => run('token', `p${i}`));
    const request = FLOODS[name](run('token', 'mallory'));
    const agent = new https.Agent({ keepAlive: true, ca: fs.readFileSync(path.join(dir, 'security/ca.pem')) });
    await play(ports, tokens, agent, WARM_UP_S);
    for (const node of nodes) execFileSync('taskset', ['-acp', cores, String(node.pid)]);
    for (const port of ports) flooders.push(fork(self, ['--flooder', JSON.stringify({ port, from, request })]));
    const times = await play(ports, tokens, agent, Number(seconds));
    agent.destroy();
    const answers = await Promise.all(flooders.map((it) => (it.send('stop'), once(it, 'message'))));
    const onTime = times.filter((ms) => ms <= ON_TIME_MS).length;
    const lastLateS = ((times.findLastIndex((ms) => ms > ON_TIME_MS) + 1) * CALL_EVERY_MS) / 1000;
    times.sort((a, b) => (a === b ? 0 : a - b));
    const at = (share) => times[Math.floor(times.length * share)].toFixed(0);
    console.log(
      `${name}: ${onTime} of ${times.length} (${((100 * onTime) / times.length).toFixed(1)}%) within ${ON_TIME_MS} ms;`,
      `median ${at(0.5)} ms, p99 ${at(0.99)} ms; none late after ${lastLateS} s;`,
      `the flood got ${answers.reduce((sum, [n]) => sum + n, 0)} answers`,
    );
  } finally {
    flooders.forEach((it) => it.kill());
    run('down');
    fs.rmSync(dir, { recursive: true });
  }
}

const { values, positionals } = parseArgs({
  allowPositionals: true,
  options: {
    cores: { type: 'string', default: '0-1' },
    seconds: { type: 'string', default: '15' },
    tern: { type: 'string', default: path.resolve(self, '../../../tern') },
    from: { type: 'string', default: '127.0.0.2' },
    flooder: { type: 'string' },
  },
});
if (values.flooder) {
  flood(JSON.parse(values.flooder));
} else {
  for (const name of positionals.length ? positionals : Object.keys(FLOODS)) {
    if (!FLOODS[name]) throw new Error(`there is no flood ${name}; choose from ${Object.keys(FLOODS)}`);
    await measure(name, values);
  }
}
