// One region's callers, in a process of their own.
import { arrivals, backOff, below, chance, client, drive, launch, leaveOf, loading, patient, regions as names, rollingKey, run } from './caller.mjs';
import { exchange, hasRoom, isFinal, isUnapplied, sleep } from './client.mjs';

const region = process.argv[3];
const here = names.indexOf(region);

let serial = 0;
let mintedKeys = [];

const nextId = () => `${here}.${(serial++).toString(36)}`;
// A caller learns that its region has left when no node there takes the connection.
const regionAfter = ({ status, region: tried }) =>
  (status === 'unsent' && tried === region && run.heirs?.[region]) || region;

const versionsSeen = new Map();
// A list of either kind may have the same key, and `minVersion` must be one that this very actor has had.
const copyVersionsSeen = new Map();

async function read(call) {
  const answer = await client.attempt(region, { ...call, op: 'read' });
  if (answer.version !== undefined) versionsSeen.set(call.key, answer.version);
  if (answer.version !== undefined && call.type === 'MultiLog') copyVersionsSeen.set(call.key, answer.version);
}

async function pursueReceipt(answer, through) {
  const { type, key, id, receipt } = answer;
  for (let tries = 1; patient(); tries++) {
    await backOff(tries);
    answer = await client.attempt(through ?? regionAfter(answer), { op: 'receipt', type, key, id, receipt });
    if (isFinal(answer)) return answer;
  }
}

/** Asks about a decided update much later, in its own region or, if that has left since, perhaps in its heir. */
async function askAgainLater(repeat, { receipt, endMs }) {
  const dueMs = client.nowMs() + below(run.asksAgainWithinMs);
  while (loading() && client.nowMs() < dueMs) await sleep(500);
  const { type, key, id } = repeat;
  for (const call of [{ ...repeat, retry: true }, ...(receipt ? [{ op: 'receipt', type, key, id, receipt }] : [])]) {
    const leave = leaveOf(region);
    const through = endMs < leave?.atMs && chance(0.5) ? leave.heir : region;
    const again = await client.attempt(through, call);
    if (again.status === 'tentative' && again.op === 'write') await pursueReceipt(again, through);
  }
}

/** Refused calls are mostly left alone, for only then can the record show that they never applied. */
async function write(options) {
  const call = { ...options, op: 'write', id: nextId() };
  const multi = call.type === 'MultiLog';
  if (call.type !== 'Counter' && chance(0.08)) call.ifVersion = versionsSeen.get(call.key) ?? 0;
  let answer = await client.attempt(region, call);
  if (isUnapplied(answer) && chance(0.8)) return;
  if (answer.status === 'in_doubt' && chance(0.1)) return;
  const settled = () => isFinal(answer) || ['tentative', 'invalid'].includes(answer.status);
  const { move, ...repeat } = call;
  for (let tries = 0; !settled() && patient(); tries++) {
    await backOff(tries);
    const through = regionAfter(answer);
    if (multi && through !== region) return;
    answer = await client.attempt(through, { ...repeat, retry: true });
  }
  const verdict = answer.status === 'tentative' ? launch(pursueReceipt(answer)) : Promise.resolve(isFinal(answer) && answer);
  if (run.asksAgainWithinMs && chance(0.5)) launch(verdict.then((decided) => decided && askAgainLater(repeat, answer)));
  if (chance(0.1)) {
    await sleep(below(5000));
    const again = await client.attempt(multi ? region : names[below(names.length)], { ...repeat, retry: true });
    if (again.status === 'tentative' && again.receipt !== answer.receipt) await pursueReceipt(again);
  }
}

function sharedSingle() {
  const call = { type: chance(0.75) ? 'SingleLog' : 'Counter', key: rollingKey('s') };
  if (chance(0.04)) call.move = 'here';
  return chance(0.5) ? write(call) : read(call);
}

async function mintedSingle() {
  if (!mintedKeys.length || chance(0.02)) {
    const node = client.pickNode(region);
    const minted = node && hasRoom(node) && (await exchange(`${node.http}/v1/keys`, 'POST'));
    if (minted?.code === 200) mintedKeys = [JSON.parse(minted.text).key, ...mintedKeys.slice(0, 15)];
  }
  if (!mintedKeys.length) return;
  const call = { type: 'SingleLog', key: mintedKeys[below(mintedKeys.length)] };
  return chance(0.5) ? write(call) : read(call);
}

function multi(key = rollingKey('m'), writeShare = 0.35) {
  const call = { type: 'MultiLog', key };
  if (chance(writeShare)) return write({ ...call, wait: chance(0.7) ? 'tentative' : 'confirmed' });
  const view = chance(0.6) ? 'tentative' : chance(0.6) ? 'confirmed' : 'latest';
  const insists = run.minVersions && view === 'confirmed' && chance(0.5);
  return read({ ...call, view, ...(insists && { minVersion: copyVersionsSeen.get(key) }) });
}

/** These copies are called so often that they stay in memory. */
function regular() {
  const call = { type: 'MultiLog', key: `${run.id}-regular${below(300)}` };
  return chance(0.5) ? write({ ...call, wait: 'tentative' }) : read({ ...call, view: 'tentative' });
}

/** Two actors live through the whole run, and grow large enough to be saved as deltas. */
function longLived() {
  if (chance(0.5)) return multi(`${run.id}-long`, 0.9);
  const call = { type: 'SingleLog', key: `${run.id}-long`, ...(chance(0.02) && { move: 'here' }) };
  return chance(0.9) ? write(call) : read(call);
}

const largeKey = (index) => `${run.id}-largelog${index}`;
let largeSecond = 0;

/** Every large actor is updated as each second begins, so that a fault can be aimed at their saves. */
function updateLargeLogs(nowMs) {
  if (Math.floor(nowMs / 1000) === largeSecond) return;
  largeSecond = Math.floor(nowMs / 1000);
  for (let index = 0; index < run.largeLogs; index++) launch(multi(largeKey(index), 1));
}

const readLargeLog = () => multi(largeKey(below(run.largeLogs)), 0);

// The life of each actor in the crowd: two regions race to claim it, two race to move it, and it is
// called again much later, which for many is on the other side of a fault's start or end.
const CROWD_STEPS = [
  { afterMs: 0, op: write },
  { afterMs: 0, op: write },
  { afterMs: 3000, op: write, move: 'here' },
  { afterMs: 3000, op: read, move: 'here' },
  { afterMs: 20_000, op: write },
  { afterMs: 21_000, op: read },
].map((step) => ({ ...step, next: 0 }));

function advanceCrowd(nowMs) {
  CROWD_STEPS.forEach((step, index) => {
    for (; step.next < ((nowMs - step.afterMs) * run.crowdPerS) / 1000; step.next++) {
      const stride = 1 + (Math.floor(step.next / names.length) % Math.max(1, names.length - 1));
      if ((step.next + index * stride) % names.length !== here) continue;
      const call = { type: 'Counter', key: `${run.id}-crowd${step.next}` };
      launch(step.op(step.move ? { ...call, move: step.move } : call));
    }
  });
}

function anyCall() {
  const draw = Math.random();
  if (draw < 0.35) return sharedSingle();
  if (draw < 0.5) return mintedSingle();
  return draw < 0.97 ? multi() : longLived();
}

const largeSteps = run.largeLogs ? [updateLargeLogs, arrivals(2 * run.largeLogs, readLargeLog)] : [];
await drive(arrivals(run.callsPerS, anyCall), arrivals(run.regularsPerS, regular), advanceCrowd, ...largeSteps);
