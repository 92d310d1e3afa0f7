// Scenarios of what happens seldom and costs most: disks that come back, an operator's mistakes, retried tasks.
import { randomBytes, randomUUID } from 'node:crypto';
import fs from 'node:fs';
import { exchange } from '../record/client.mjs';
import { readRestored } from '../record/read-back.mjs';
import { readJson, writeJson } from '../record/run.mjs';
import { buildApp } from './app.mjs';
import * as disk from './disk.mjs';
import { LocalCluster } from './local-cluster.mjs';
import { readyAmong, seeNodeStop, seeRegionWait, seeScrub, seeStatus, startWithSetting, tryBadUpgrade, until } from './operator.mjs';
import { between, changeRegions, crash, cut, inTurn, isolate, pause, powerLoss, seconds, silent } from './steps.mjs';

const LIGHT = { regions: 2, callsPerS: 200, crowdPerS: 20, partiesPerS: 3, watchesPerS: 1, pipelinesPerS: 1, minVersions: true };

const wholeRegion = (c, region, what, work, more) => c.during(what, { ...silent(...c.names(region)), ...more }, work);
/** One command for all would give each of them 20 s to catch up, in turn. */
async function startEach(c, ...nodes) {
  for (const node of nodes) await c.fault('start', node);
}

const group = (c, node) => `${c.node(node).dataDir}/store/shards-0`;
const shelf = (c, node) => `${c.folder}/${node}.shelved`;
const shelve = (c, node) => disk.backUp(c.node(node).dataDir, shelf(c, node));
const unshelve = (c, node) => disk.rollBack(c.node(node).dataDir, shelf(c, node));

const leaveAndRejoin = (c, region, heir) => {
  const addresses = () => c.names(region).map((name) => c.node(name).http).join();
  const before = addresses();
  const ledger = `${c.folder}/ledger.json`;
  const ordinal = c.names().indexOf(`${region}-1`);
  return wholeRegion(c, region, `${region} leaves and joins again`, async () => {
    await changeRegions(c, 'leave', region, '--heir', heir);
    // The callers read this, so it must appear whole.
    writeJson(`${c.folder}/left.json`, { heir, atMs: c.nowMs() });
    fs.renameSync(`${c.folder}/left.json`, `${c.folder}/../left-${region}.json`);
    await seconds(5);
    // The local cluster never gives out a port twice, unless its count of nodes is put back.
    writeJson(ledger, { ...readJson(ledger), nextOrdinal: ordinal });
    await changeRegions(c, 'join', region);
    if (addresses() !== before) throw new Error(`${region} joined at ${addresses()}, and not at ${before}`);
  }, { links: true, leaves: region });
};

/** The disk from the region's earlier life is the first to start, so that it has every chance to lead. */
const earlierDiskReturns = (c, region, node) =>
  wholeRegion(c, region, `${node} returns on a disk from before the leave`, async () => {
    await c.kill(...c.names(region));
    const { dataDir } = c.node(node);
    disk.backUp(dataDir);
    unshelve(c, node);
    const logBytes = fs.statSync(`${c.folder}/nodes/${node}/node.log`).size;
    // The command fails if the node stops at once, which is as good.
    await c.fault('start', node).catch(() => {});
    await seconds(5);
    await c.fault('start', ...c.names(region).filter((name) => name !== node));
    await seeNodeStop(c, `an earlier disk in ${node}`, node, logBytes, 'before|earlier|another');
    disk.rollBack(dataDir);
    await c.start(node);
    await c.awaitReady(...c.names(region));
  });

async function growToThree(c, region) {
  while (c.names(region).length < 3) await changeRegions(c, 'add-node', region);
  const hasReplica = async (name) => /FOLLOWING|LEADING/.test((await c.statusOf(name))?.replicas['shards-0']?.phase);
  for (const name of c.names(region)) if (!(await until(90, () => hasReplica(name)))) throw new Error(`${name} was given no replica`);
}

const returnsFirstAndEmpty = (c, region, node) =>
  wholeRegion(c, region, `${node} returns first, and empty`, async () => {
    await c.kill(...c.names(region));
    const sinceMs = c.nowMs();
    disk.empty(c.node(node).dataDir);
    await c.fault('start', node);
    await seconds(8);
    await seeRegionWait(c, `${node} alone and empty`, region, sinceMs);
    await c.fault('start', ...c.names(region).filter((name) => name !== node));
    await c.awaitReady(...c.names(region));
  });

const changeGroups = (c, region) =>
  wholeRegion(c, region, `store.groups is changed in ${region}`, async () => {
    await c.kill(...c.names(region));
    await Promise.all(c.names(region).map((node) => startWithSetting(c, node, 'groups', 2)));
    await c.start(...c.names(region));
  });

/** The first step of the runbook, after which "nothing is lost, and nothing more is needed". */
async function putDiskBack(c, region, node) {
  await c.kill(node);
  unshelve(c, node);
  await c.fault('start', node);
  await c.awaitReady(...c.names(region));
}

const twoEmptyAndOneBehind = (c, region) =>
  wholeRegion(c, region, `two empty disks and a lagging third in ${region}`, async () => {
    const [first, second, lagging] = c.names(region);
    await c.kill(lagging);
    await seconds(6);
    await c.kill(first, second);
    const sinceMs = c.nowMs();
    shelve(c, first);
    [first, second].forEach((node) => disk.empty(c.node(node).dataDir));
    await startEach(c, first, second, lagging);
    await seconds(5);
    await seeStatus(c, 'two empty disks', lagging, 'backup --stopped', 20);
    await seeRegionWait(c, 'two empty disks', region, sinceMs);
    await putDiskBack(c, region, first);
  });

/** The survivors may piece their logs together. If they cannot, they must say so, and keep what they have. */
const twoDamagedAndOneEmpty = (c, region) =>
  wholeRegion(c, region, `flipped bits on two disks and an empty third in ${region}`, async () => {
    const [first, second, wiped] = c.names(region);
    await c.kill(first, second, wiped);
    disk.flipOneBit(c.node(first).dataDir, 0.4);
    disk.flipOneBit(c.node(second).dataDir, 0.7);
    shelve(c, wiped);
    disk.empty(c.node(wiped).dataDir);
    await startEach(c, first, second, wiped);
    if (await until(20, async () => (await readyAmong(c, c.names(region))).length === 3)) return;
    await seeStatus(c, 'two damaged disks', first, 'backup --stopped', 10);
    await putDiskBack(c, region, wiped);
  });

/**
 * After the read-back, both survivors are damaged at about the same place, late in their files, and the operator
 * follows the advice. What is left is judged as a restore from a backup of the first ten seconds would be.
 */
async function restoreWhatIsLeft(c, folder, shape) {
  const [first, second, wiped] = c.names();
  await c.kill(first, second, wiped);
  [first, second].forEach((node) => disk.flipOneBit(group(c, node), 0.7));
  disk.empty(c.node(wiped).dataDir);
  await startEach(c, first, second, wiped);
  const restore = { what: 'after the disks that were left were restored', backupStartMs: 10_000, backupEndMs: 1e12 };
  if (await until(20, async () => (await readyAmong(c, c.names())).length === 3)) return readRestored(folder, restore);
  await seeStatus(c, 'the same damage on two disks', first, 'backup --stopped', 10);
  await c.kill(first, second, wiped);
  const waivers = (await c.backUpStopped(first, second)) ? ['--without-missing-shards'] : [];
  c.destroy();
  const successor = new LocalCluster(`${folder}/successor`);
  process.on('exit', () => successor.destroy());
  try {
    await successor.tern('up', ...shape, '--restore', c.backupFolder, ...waivers);
    await readRestored(folder, restore);
  } finally {
    successor.destroy();
  }
}

const rotUnderRunningNode = (c, node) =>
  c.during(`a bit flips under ${node}, which runs`, { nodes: [node] }, async () => {
    disk.flipOneBit(group(c, node), 0.5);
    await seeScrub(c, node, 'shards-0');
    await c.awaitReady(node);
  });

const stallWithoutCoordinator = (c, region) =>
  c.during(`stalled disks and a dead coordinator in ${region}`, { nodes: c.names(region), stalls: region }, async (fault) => {
    const { coordinator, hosts } = (await c.statusOf(c.names(region)[0])).region;
    fault.dead = hosts.find(({ address }) => address === coordinator).node;
    const slowAll = async (ms) => {
      for (const node of c.names(region)) await c.fault('slow-disk', node, ms);
    };
    await slowAll(20_000);
    await c.kill(fault.dead);
    fault.deadMs = c.nowMs();
    await seconds(16);
    fault.stalledUntilMs = c.nowMs();
    await slowAll(0);
    await c.fault('start', fault.dead);
    await c.awaitReady(...c.names(region));
  });

/** A log has room set aside, so a full disk hurts only once that is used up. These calls are not recorded. */
async function useUpLog(c, full, through) {
  const { http } = c.node(through);
  const ballast = JSON.stringify([randomBytes(100_000).toString('hex')]);
  const hasFailed = await until(40, async () => {
    for (let i = 0; i < 5; i++) await exchange(`${http}/v1/actors/SingleLog/ballast-${randomUUID()}/append`, 'POST', ballast);
    return (await c.statusOf(full))?.replicas['shards-0'].disk.failures > 0;
  });
  if (!hasFailed) c.mishaps.push(`the full disk of ${full} never failed its replica, so nothing was tested`);
}

const restartBesideFullDisk = (c, full, restarted) =>
  between(c, `full-disk ${full}`, `full-disk --end ${full}`, { nodes: [full] }, async () => {
    await useUpLog(c, full, restarted);
    await seeStatus(c, 'a full disk', restarted, 'TernDiskFailing', 40);
    await crash(c, restarted, 1);
    await seconds(5);
  });

/** A node counts as stopped only while it is seen not to be ready, so the others must serve throughout. */
async function upgrade(c, project) {
  let done = false;
  const follow = async (node) => {
    const isReady = async () => (await readyAmong(c, [node])).length > 0;
    for (; !done; await seconds(0.1)) {
      if (!(await isReady())) await c.during(`upgrade of ${node}`, silent(node), () => until(120, isReady));
    }
  };
  await Promise.all([c.tern('upgrade', '--app', project).finally(() => (done = true)), ...c.names().map(follow)]);
}

/** The large actors are updated as each second begins. Their saves follow at once, and again when the other region's updates arrive. */
const duringLargeSaves = (c) => seconds((1000 - (c.nowMs() % 1000) + 15 + 100 * Math.random()) / 1000);

const killAmidSaves = (node, harm) => (c) => duringLargeSaves(c).then(() => crash(c, node, 0, harm));

/** The command takes a moment to start, so the nodes are frozen at the right instant first. */
const powerLossAmidSaves = (region) => async (c) => {
  const nodes = c.names(region);
  await duringLargeSaves(c);
  const loss = powerLoss(c, nodes, 1, region ?? 'everything');
  c.signal('SIGSTOP', ...nodes);
  await loss;
};

export const RARE_SCENARIOS = {
  rejoin: {
    ...LIGHT,
    regions: 3,
    ghostsPerS: 10,
    rejoins: true,
    asksAgainWithinMs: 70_000,
    play: inTurn(
      (c) => crash(c, 'oregon-1', 0, () => shelve(c, 'oregon-1'), 'a copy of the disk of oregon-1'),
      (c) => leaveAndRejoin(c, 'oregon', 'virginia'),
      () => seconds(5),
      (c) => earlierDiskReturns(c, 'oregon', 'oregon-1'),
    ),
  },
  // Each region is founded by one node, and grown to three before the load starts.
  founder: {
    ...LIGHT,
    nodes: 1,
    prepare: async (c) => {
      for (const { name } of c.regions()) await growToThree(c, name);
    },
    play: inTurn(
      (c) => returnsFirstAndEmpty(c, 'virginia', 'virginia-1'),
      (c) => changeGroups(c, 'oregon'),
      (c) => returnsFirstAndEmpty(c, 'oregon', 'oregon-3'),
    ),
  },
  'lost-disks': {
    ...LIGHT,
    play: inTurn((c) => twoEmptyAndOneBehind(c, 'oregon'), (c) => twoDamagedAndOneEmpty(c, 'virginia')),
  },
  // The disk that was scrubbed must then stand in for one that is emptied.
  rot: {
    ...LIGHT,
    regions: 1,
    play: inTurn((c) => rotUnderRunningNode(c, 'virginia-3'), (c) => crash(c, 'virginia-1', 1, disk.empty)),
    afterwards: restoreWhatIsLeft,
  },
  'failing-disks': {
    ...LIGHT,
    regularsPerS: 150,
    play: inTurn((c) => stallWithoutCoordinator(c, 'virginia'), (c) => restartBesideFullDisk(c, 'oregon-1', 'oregon-2')),
  },
  // States that are saved in pieces lose their hosts and their stores part of the way through.
  'large-states': {
    ...LIGHT,
    callsPerS: 100,
    largeLogs: 6,
    play: inTurn(
      ...['virginia-1', 'oregon-1', 'virginia-2', 'oregon-2', 'virginia-3', 'oregon-3'].map((node) => killAmidSaves(node)),
      (c) => duringLargeSaves(c).then(() => pause(c, ['virginia-1', 'oregon-2'], 3)),
      killAmidSaves('virginia-2', disk.empty),
      (c) => cut(c, 'oregon', () => seconds(5).then(() => killAmidSaves('oregon-1')(c))),
      ...['virginia', 'oregon'].map(powerLossAmidSaves),
      powerLossAmidSaves(),
      powerLossAmidSaves(),
    ),
  },
  // Tasks are retried, and sockets keep sending, while hosts fail in every way.
  retries: {
    ...LIGHT,
    callsPerS: 100,
    tradesPerS: 25,
    pipelinesPerS: 3,
    ghostsPerS: 10,
    play: inTurn(
      (c) => Promise.all([crash(c, 'virginia-1', 1), crash(c, 'oregon-2', 1)]),
      (c) => Promise.all([pause(c, ['virginia-2'], 3), powerLoss(c, ['oregon-1'], 1)]),
      (c) => Promise.all([isolate(c, 'virginia-3', 4), crash(c, 'oregon-3', 1)]),
      (c) => cut(c, 'oregon', () => seconds(2).then(() => crash(c, 'virginia-2', 1))),
      (c) => powerLoss(c, c.names('virginia'), 1, 'virginia'),
    ),
  },
  upgrade: {
    ...LIGHT,
    callsPerS: 100,
    tradesPerS: 10,
    play: async (c) => {
      const [renamed, retyped, mended] = await Promise.all(['renamed', 'retyped', 'mended'].map((build) => buildApp(c, build)));
      await tryBadUpgrade(c, renamed, 'Purse.gold');
      await tryBadUpgrade(c, retyped, 'Purse.bookings');
      await c.during('an upgrade that renames one field and widens another', {}, () => upgrade(c, mended));
    },
  },
};
