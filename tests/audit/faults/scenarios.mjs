// What is done to the cluster while it is under load. Every scenario ends with a cut of all power.
import { BAD_CODE } from './bad-code.mjs';
import * as disk from './disk.mjs';
import { RARE_SCENARIOS } from './rare-scenarios.mjs';
import {
  backUp, between, changeRegions, crash, crashDatabase, crashingThroughout, cut, forgetfulMajority, inTurn, isolate, pause,
  powerLoss, seconds, silent, stepClock,
} from './steps.mjs';

export const SCENARIOS = {
  quick: {
    regions: 3,
    callsPerS: 150,
    crowdPerS: 20,
    partiesPerS: 2,
    watchesPerS: 1,
    play: inTurn(
      (c) => Promise.all([crash(c, 'virginia-1', 3, disk.empty), pause(c, ['oregon-2'], 4)]),
      (c) => cut(c, 'frankfurt', () => seconds(4).then(() => powerLoss(c, ['frankfurt-1'], 3))),
      (c) => powerLoss(c, c.names('oregon'), 1, 'oregon'),
    ),
  },
  nodes: {
    regions: 3,
    play: inTurn(
      (c) => crash(c, 'virginia-1', 8),
      (c) => pause(c, ['virginia-2'], 8),
      (c) => powerLoss(c, ['oregon-1'], 8),
      (c) => isolate(c, 'frankfurt-1', 10),
      (c) => pause(c, ['oregon-2'], 1),
      (c) => pause(c, c.names('frankfurt'), 6),
      (c) => powerLoss(c, c.names('virginia'), 5, 'virginia'),
      (c) => powerLoss(c, c.names(), 2, 'everything'),
    ),
  },
  zones: {
    regions: 2,
    nodes: 6,
    play: inTurn(
      (c) => powerLoss(c, ['virginia-1', 'virginia-4'], 10),
      (c) => pause(c, ['virginia-2', 'virginia-5'], 10),
      (c) => c.during('kill oregon-3,oregon-6', silent('oregon-3', 'oregon-6'), async () => {
        await c.kill('oregon-3', 'oregon-6');
        await seconds(10);
        await c.start('oregon-3', 'oregon-6');
      }),
    ),
  },
  disks: {
    regions: 3,
    play: inTurn(
      (c) => Promise.all([crash(c, 'virginia-2', 0, disk.backUp), crash(c, 'oregon-1', 2, disk.empty)]),
      (c) => Promise.all([crash(c, 'oregon-2', 2, disk.truncate), crash(c, 'frankfurt-1', 2, disk.flipBits)]),
      (c) => Promise.all([forgetfulMajority(c, 'virginia', disk.rollBack), forgetfulMajority(c, 'oregon', disk.empty)]),
      (c) => Promise.all([
        crash(c, 'virginia-1', 2, (dir) => disk.truncate(dir, { smallFilesToo: true }), 'truncate all of virginia-1'),
        crash(c, 'frankfurt-2', 2, (dir) => disk.flipBits(dir, { smallFilesToo: true }), 'flipBits in all of frankfurt-2'),
      ]),
      (c) => forgetfulMajority(c, 'frankfurt', disk.truncate),
    ),
  },
  'full-disks': {
    regions: 2,
    callsPerS: 1500,
    play: inTurn(
      (c) => between(c, 'full-disk virginia-1', 'full-disk --end virginia-1', { nodes: ['virginia-1'] }, async () => {
        await seconds(30);
        await between(c, 'full-disk virginia-2', 'full-disk --end virginia-2', { nodes: ['virginia-2'] }, () => seconds(30));
      }),
      (c) => between(c, 'slow-disk oregon-1 3000', 'slow-disk oregon-1 0', { nodes: ['oregon-1'] }, () => seconds(12)),
    ),
  },
  // Tentative updates are at their weakest while their region's store cannot journal them.
  'stalled-store': {
    regions: 3,
    play: inTurn(
      (c) => c.during('slow disks in virginia', { nodes: c.names('virginia') }, async () => {
        for (const node of c.names('virginia')) await c.fault('slow-disk', node, 3000);
        await seconds(8);
        await crash(c, 'virginia-1', 4);
        for (const node of c.names('virginia')) await c.fault('slow-disk', node, 0);
      }),
      (c) => pause(c, ['oregon-1', 'oregon-2'], 10),
      (c) => cut(c, 'frankfurt', () =>
        Promise.all([isolate(c, 'frankfurt-1', 10), seconds(3).then(() => powerLoss(c, ['frankfurt-2'], 3))])),
    ),
  },
  // A rolling restart. Then two founders of virginia are replaced, and a crash falls in each drain.
  'new-nodes': {
    regions: 2,
    play: async (c) => {
      for (const node of c.names('oregon')) {
        await c.during(`stop ${node}`, silent(node), () => c.fault('stop', node).then(() => c.start(node)));
      }
      for (const [founder, newcomer] of [['virginia-1', 'virginia-4'], ['virginia-2', 'virginia-5']]) {
        await changeRegions(c, 'add-node', 'virginia');
        await c.during(`drain ${founder}`, { ...silent(founder), deletes: founder }, () =>
          crashingThroughout(c, [newcomer], changeRegions(c, 'drain-node', founder)));
      }
    },
  },
  clocks: {
    regions: 3,
    play: inTurn(
      (c) => stepClock(c, 'virginia-1', 3_600_000, () => seconds(12)),
      (c) => stepClock(c, 'oregon-1', -3_600_000, () => seconds(12)),
      (c) => stepClock(c, 'frankfurt-1', 86_400_000, () => seconds(6).then(() => crash(c, 'frankfurt-2', 6))),
      (c) => stepClock(c, 'virginia-2', -30_000, () => pause(c, ['virginia-2'], 5)),
    ),
  },
  links: {
    regions: 5,
    play: inTurn(
      (c) => cut(c, 'sydney', () => seconds(12)),
      (c) => cut(c, '--one-way virginia', () => seconds(12)),
      (c) => cut(c, '--no-detour oregon frankfurt', () => seconds(12)),
      (c) => cut(c, '--flap 1.5 singapore', () => seconds(15)),
      (c) => between(c, 'degrade --loss-pct 15 virginia oregon', 'restore virginia oregon', { links: true }, () => seconds(12)),
    ),
  },
  combined: {
    regions: 3,
    play: inTurn(
      (c) => cut(c, 'oregon', async () => {
        await seconds(6);
        await Promise.all([crash(c, 'oregon-1', 3, disk.empty), isolate(c, 'virginia-1', 8)]);
        await powerLoss(c, c.names('oregon'), 2, 'oregon');
        await c.during('oregon waits for the others', { waits: 'oregon' }, () => seconds(15));
      }),
      (c) => cut(c, '--no-detour --flap 2 virginia frankfurt', () =>
        Promise.all([pause(c, ['virginia-2'], 6), powerLoss(c, ['frankfurt-3'], 6), crash(c, 'oregon-2', 6, disk.flipBits)])),
      (c) => cut(c, '--one-way frankfurt', () => seconds(5).then(() => powerLoss(c, c.names(), 1, 'everything'))),
    ),
  },
  secure: {
    regions: 3,
    secure: true,
    callsPerS: 200,
    play: inTurn(
      (c) => Promise.all([crash(c, 'virginia-1', 3, disk.empty), pause(c, ['oregon-2'], 4)]),
      (c) => cut(c, 'frankfurt', () => seconds(6).then(() => powerLoss(c, ['frankfurt-1'], 3))),
      (c) => powerLoss(c, c.names('oregon'), 1, 'oregon'),
    ),
  },
  postgres: {
    regions: 2,
    postgres: true,
    callsPerS: 200,
    play: inTurn(
      (c) => Promise.all([crash(c, 'virginia-1', 4), pause(c, ['oregon-2'], 5)]),
      (c) => crashDatabase(c, 6),
      (c) => cut(c, 'oregon', () => seconds(6).then(() => powerLoss(c, ['oregon-1'], 3))),
      (c) => Promise.all([crashDatabase(c, 2), powerLoss(c, c.names('virginia'), 2, 'virginia')]),
    ),
  },
  // After the read-back oregon is lost and restored, and then the whole cluster is.
  backup: {
    regions: 3,
    crowdPerS: 100,
    loses: 'oregon',
    play: inTurn(
      () => seconds(15),
      (c) => Promise.all([backUp(c), seconds(1).then(() => crash(c, 'oregon-2', 2))]),
      (c) => cut(c, 'oregon', () => seconds(6)),
    ),
  },
  handovers: {
    regions: 3,
    crowdPerS: 400,
    play: (c) => Promise.all(['virginia', 'oregon', 'frankfurt'].map(async (region) => {
      for (const node of [...c.names(region), ...c.names(region)]) await powerLoss(c, [node], 2 * Math.random());
    })),
  },
  'join-leave': {
    regions: 3,
    joins: 'singapore',
    heirs: { oregon: 'virginia' },
    crowdPerS: 200,
    play: inTurn(
      (c) => c.during('join singapore', silent('singapore-1', 'singapore-2', 'singapore-3'), () =>
        crashingThroughout(c, ['virginia-1', 'frankfurt-1', 'oregon-1'], changeRegions(c, 'join', 'singapore'))),
      (c) => c.during('leave oregon', { ...silent(...c.names('oregon')), links: true }, async () => {
        await c.beginLeave('oregon', 'virginia');
        await Promise.all([powerLoss(c, ['oregon-2'], 1), crash(c, 'virginia-2', 1)]);
        await powerLoss(c, c.names('oregon'), 1, 'oregon');
        await crashingThroughout(c, ['virginia-3', 'frankfurt-2'], changeRegions(c, 'leave', 'oregon', '--heir', 'virginia'));
      }),
    ),
  },
  ownership: {
    regions: 4,
    joins: 'sydney',
    callsPerS: 100,
    crowdPerS: 900,
    leastCrowd: 100_000,
    play: inTurn(
      () => seconds(25),
      (c) => cut(c, 'oregon', async () => {
        await seconds(10);
        await c.during('join sydney', silent('sydney-1', 'sydney-2', 'sydney-3'), () => changeRegions(c, 'join', 'sydney'));
        await seconds(20);
      }),
      (c) => cut(c, '--no-detour virginia singapore', () => seconds(20)),
      () => seconds(45),
    ),
  },
  ...RARE_SCENARIOS,
  'bad-code': BAD_CODE,
};
