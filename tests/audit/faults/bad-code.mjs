// The scenario in which the application's own code is the fault. Nothing is judged here: see check/bad-code.mjs.
// Bad code is not noted as a fault of the cluster, so it excuses nothing in the other checks.
import fs from 'node:fs';
import { isDecided, Players } from '../record/players.mjs';
import { readRecords } from '../record/run.mjs';
import { isAlive } from './local-cluster.mjs';
import { run } from './operator.mjs';
import { crash, cut, pause, seconds, silent } from './steps.mjs';

const HOWS = ['spin', 'sleep', 'join', 'throw', 'huge-array', 'fill-heap'];
// A call, a letter and a reminder all run Trap.act, and three stops earn a ban. So the letter, whose followers are checked, goes first.
const PLACES = [['Trap', 'post'], ['Trap', 'act'], ['Trap', 'look'], ['Trap', 'work'], ['Trap', 'remind'], ['MultiTrap', 'act']];
const PLAYERS = ['ann', 'ben', 'cat', 'dan', 'mallory', 'honest'];
const REGIONS = ['virginia', 'oregon'];
let players;
let serial = 0;

/** Each sends one kind of poison that has to be stopped. A throw counts towards no ban. */
const senderOf = (how) => ['ann', 'ben', 'cat', 'ann', 'dan', 'mallory'][HOWS.indexOf(how)];
const call = (player, type, key, method, how, more) => ({ player, type, key, method, how, id: `c${serial++}`, ...more });
const honest = (type, key, more) => call('honest', type, key, 'act', 'nothing', more);
const output = (c, ...words) => run([...words, '--dir', c.folder], 60, Infinity).then((shown) => shown.output);

/** Notes the nodes that have died by themselves, and starts them again. */
async function countNodes(c, how) {
  const dead = c.names().filter((name) => !isAlive(c.node(name).pid));
  dead.forEach((node) => players.note('node-lost', { node, how }));
  if (dead.length) await c.during(`restart of ${dead}, lost to ${how}`, silent(...dead), () => c.start(...dead));
}

/** No actor is surer to share a loop with the bad run than its own, so that is the neighbour which is called. */
async function withNeighbour(c, ...bad) {
  const [{ type, key, method, how }] = bad;
  const shared = method === 'post' ? `${key}-receiver` : key;
  await players.insist(honest(type, shared));
  const startMs = c.nowMs();
  const verdicts = Promise.all(bad.map((one) => players.insist(one)));
  // A letter or a reminder runs later than its call, so the neighbour keeps calling, and its longest wait counts.
  let [status, tookMs] = ['confirmed', 0];
  for (let sinceMs = startMs; status === 'confirmed' && sinceMs < startMs + 800 * Math.min(bad.length, 5); sinceMs = c.nowMs()) {
    await seconds(0.1);
    ({ status } = await players.insist(honest(type, shared)));
    tookMs = Math.max(tookMs, c.nowMs() - sinceMs);
  }
  players.note('neighbour', { type, key, method, how, status, tookMs });
  await verdicts;
  await countNodes(c, how);
}

async function everyBugInEveryPlace(c) {
  for (const how of HOWS) {
    for (const [type, method] of PLACES) await withNeighbour(c, call(senderOf(how), type, `${method}-${how}`, method, how));
    await output(c, 'quarantine', 'release', 'all');
  }
  const logs = c.names().map((name) => fs.readFileSync(`${c.folder}/nodes/${name}/node.log`, 'utf8')).join('');
  const status = await output(c, 'status');
  for (const method of ['Trap.act', 'Trap.look', 'Trap.work', 'MultiTrap.act']) {
    const logged = new RegExp(`\\b${method} of '.*\\n(.*\\n){1,3}\\s+at .*audit\\.Bugs`).test(logs);
    players.note('shown', { method, logged, status });
  }
}

/** One player sends many at once; and one bug in a reminder falls due on many actors together. */
async function bursts(c) {
  const many = (count, make) => Array.from({ length: count }, (_, i) => make(i));
  await withNeighbour(c, ...many(12, () => call('dan', 'Trap', 'burst', 'act', 'spin')));
  await withNeighbour(c, ...many(12, () => call('dan', 'MultiTrap', 'burst', 'act', 'spin', { query: '?wait=tentative' })));
  await withNeighbour(c, ...many(30, (i) => call('dan', 'Trap', `alarm${i}`, 'remind', 'spin')));
}

/** Of six bad letters, some are likely to be running on the node as it dies. */
async function killDuringBadLetters(c) {
  await Promise.all(HOWS.map((how) => players.insist(call(senderOf(how), 'Trap', `killed-${how}`, 'post', how))));
  await seconds(0.2);
  await crash(c, 'virginia-3', 1);
  await countNodes(c, 'letters in a failover');
}

/** Updates that go wrong only together are journaled on both sides of a cut, and each side loses a node. */
async function journalsMeet(c) {
  await Promise.all(REGIONS.flatMap((region) => HOWS.map((how) => players.insist(honest('MultiTrap', `meet-${how}`, { region })))));
  const meetings = REGIONS.flatMap((region) =>
    HOWS.map((how) => call(senderOf(how), 'MultiTrap', `meet-${how}`, 'meet', how, { region, query: '?wait=tentative' })));
  let answers;
  await cut(c, 'oregon', async () => {
    answers = await Promise.all(meetings.map((meeting) => players.insist(meeting, (a) => a.receipt || isDecided(a))));
    await Promise.all([crash(c, 'virginia-2', 1), crash(c, 'oregon-1', 1)]);
  });
  await Promise.all(answers.map(({ receipt }, i) => receipt && players.insist({ ...meetings[i], receipt })));
  await countNodes(c, 'journals that meet');
}

/** Sound updates of some 20 ms run back to back, so a pause is likely to fall inside one. */
async function pausesDuringSoundRuns(c) {
  let pondering = true;
  const ponder = async () => {
    while (pondering) await players.insist(call('honest', 'Trap', 'thinker', 'act', 'ponder'));
  };
  const pondered = ponder();
  for (const forS of [0.6, 0.6, 0.6, 2]) await seconds(0.5).then(() => pause(c, c.names('virginia'), forS));
  pondering = false;
  await pondered;
}

async function repeatOffender(c) {
  const offend = () => players.insist(call('mallory', 'Trap', 'lobby', 'act', 'spin'));
  const see = async (when, offender) => {
    const other = await players.insist(honest('Trap', 'lobby'));
    players.note('quarantine', { when, offender, other });
  };
  await players.insist(honest('Trap', 'lobby'));
  // The documents ban at the third stop, and give the nodes about a second to learn of it.
  for (let stops = 0; stops < 3; stops++) await offend();
  await seconds(2);
  await see('banned', await offend());
  const virginia = c.names('virginia');
  await countNodes(c, 'spin');
  await c.during('kill all of virginia', silent(...virginia), () => c.kill(...virginia).then(() => c.start(...virginia)));
  await seconds(2);
  await see('restarted', await offend());
  players.note('release', { output: await output(c, 'quarantine', 'release', 'all') });
  await seconds(2);
  await see('released', await players.insist(call('mallory', 'Trap', 'lobby', 'act', 'nothing')));
}

/** What a run has put in a static field is not freed by stopping it. The reminder would follow its shard. */
async function leakingReminder(c) {
  for (let leaks = 0; leaks < 5; leaks++) {
    await players.insist(call('ann', 'Trap', 'leaker', 'remind', 'leak'));
    await seconds(3);
    await countNodes(c, 'leak');
  }
}

export const BAD_CODE = {
  regions: 2,
  callsPerS: 60,
  crowdPerS: 5,
  partiesPerS: 1,
  watchesPerS: 1,
  secure: true,
  heapMib: 384,
  traps: true,
  prepare: async (c) => {
    const token = async (name) => [name, (await c.tern('token', name)).stdout.trim()];
    players = new Players(c, Object.fromEntries(await Promise.all(PLAYERS.map(token))));
  },
  play: async (c) => {
    for (const step of [everyBugInEveryPlace, bursts, repeatOffender, killDuringBadLetters, pausesDuringSoundRuns, journalsMeet, leakingReminder]) {
      await step(c);
      await seconds(2);
    }
  },
  afterwards: async (c, folder) => {
    const calls = (await readRecords(folder)).filter(({ op, kind }) => op === 'bad-code' && kind === 'call');
    const receivers = calls.filter(({ method }) => method === 'post').map(({ type, key }) => ({ type, key: `${key}-receiver` }));
    const actors = new Map([...calls, ...receivers].map(({ type, key }) => [`${type}/${key}`, { type, key }]));
    await Promise.all([...actors.values()].map(({ type, key }) =>
      players.insist({ player: 'honest', type, key, method: 'entries', query: type === 'MultiTrap' ? '?view=latest' : '' })));
    players.note('dead-letters', { output: await output(c, 'letters', 'list') });
  },
};
