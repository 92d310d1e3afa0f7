// Watches a list that the other callers are changing, hopping between nodes and regions, until the
// changes have stopped and the watch has caught up with a linearizable read.
import { backOff, below, chance, client, KEY_LIFE_MS, loading, oneOf, patient, regions, rollingKey, run } from './caller.mjs';
import { sleep } from './client.mjs';
import { openSocket } from './socket.mjs';

const PING_MS = 500;
const SILENCE_MS = 3000;
let serial = 0;

/** Follows the watch through one node until `done`, or the socket fails. Notes each value in `state.last`. */
async function listen(state, region, done) {
  const node = client.pickNode(region);
  if (!node) return;
  const { type, key, view } = state.watch;
  const startMs = client.nowMs();
  let heardMs = startMs;
  let welcome = false;
  const socket = openSocket(node.http, { id: 0, op: 'hello', token: run.secrets?.service }, ({ id, ...answer }) => {
    heardMs = client.nowMs();
    if (answer.status === 'ok') {
      if (!welcome) socket.send({ id: 1, op: 'watch', actor: type, key, method: 'entries', args: [], view, after: state.last?.mark });
      welcome = true;
      return;
    }
    const { mark, ...value } = answer;
    client.note({ ...state.watch, op: 'push', region, node: node.name, startMs, endMs: heardMs, ...value });
    if (mark) state.last = answer;
    else socket.close();
  });
  while (!socket.closed && !done() && client.nowMs() - heardMs < SILENCE_MS) {
    await sleep(PING_MS);
    if (welcome) socket.send({ id: 2, op: 'ping' });
  }
  socket.close();
}

async function latestVersion({ type, key }) {
  for (let tries = 0; patient(); tries++) {
    const answer = await client.attempt(oneOf(regions), { op: 'read', type, key, view: 'latest', retry: tries > 0 });
    if (answer.status === 'confirmed') return answer.version;
    await backOff(tries);
  }
}

export async function watch() {
  const subject = chance(0.3)
    ? { type: 'SingleLog', key: rollingKey('s') }
    : { type: 'MultiLog', key: rollingKey('m'), view: oneOf(['tentative', 'tentative', 'confirmed', 'latest']) };
  const state = { watch: { ...subject, watch: serial++ } };
  const quietMs = client.nowMs() + KEY_LIFE_MS;
  const isQuiet = () => !loading() || client.nowMs() > quietMs;
  let region = oneOf(regions);
  let target;
  const caughtUp = () => state.last?.status === 'confirmed' && state.last.version >= target;
  const ended = () => caughtUp() || !patient();
  const aim = async () => {
    while (!isQuiet()) await sleep(PING_MS);
    target = await latestVersion(subject);
  };
  const aimed = aim();
  // The last socket is not left by choice, since a new one would get a fresh value and hide a stuck watch.
  for (let tries = 0; !ended(); tries++) {
    const leaveMs = client.nowMs() + below(KEY_LIFE_MS);
    await listen(state, region, () => ended() || (!isQuiet() && client.nowMs() > leaveMs));
    if (chance(0.5)) region = oneOf(regions);
    await sleep(below(300));
  }
  await aimed;
  const nowMs = client.nowMs();
  client.note({ ...state.watch, op: 'unwatch', region, startMs: nowMs, endMs: nowMs, target });
}
