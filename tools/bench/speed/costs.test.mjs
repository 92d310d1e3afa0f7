import assert from 'node:assert/strict';
import { test } from 'node:test';
import { costs, costsByThread } from './costs.mjs';
import { sumByName } from './sample.mjs';

const thread = (name, ranMs, wakeUps) => ({ name, ranNs: ranMs * 1e6, waitedNs: 0, wakeUps });
const sample = (seconds, cpuMs, syncs, commits, threads) => ({
  seconds,
  cpuNs: cpuMs * 1e6,
  syncs,
  threads: new Map(Object.entries(threads)),
  metrics: new Map([['tern_host_commit_total', commits]]),
});

/** 10,000 calls. Thread 4 ends after 30 ms more, and thread 5 starts. */
const span = {
  from: sample(10, 1300, 50, 20, {
    1: thread('tern-loop-0', 1000, 100),
    2: thread('C2 CompilerThre', 100, 5),
    3: thread('wire', 100, 5),
    4: thread('rocksdb:low', 100, 5),
  }),
  to: sample(15, 2100, 1050, 520, {
    1: thread('tern-loop-0', 1400, 4100),
    2: thread('C2 CompilerThre', 300, 905),
    3: thread('wire', 200, 905),
    5: thread('tern-loop-1000', 70, 1000),
  }),
  callsPerSecond: 2000,
  onTimePct: 90,
};

test('a call costs all CPU but that of the compiler and the wire', () => {
  const { micros, wakeUps, syncs, commits, onTimeCallsPerCoreSecond } = costs([span]);
  assert.deepEqual({ micros, wakeUps, syncs, commits }, { micros: 50, wakeUps: 0.5, syncs: 0.1, commits: 0.05 });
  assert.equal(onTimeCallsPerCoreSecond, 18_000);
});

test('threads that began or ended within a span are counted', () => {
  const micros = Object.fromEntries(costsByThread([span]).filter((it) => it.micros > 0).map((it) => [it.kind, it.micros]));
  assert.deepEqual(micros, { 'host loops': 40, JIT: 20, wire: 10, 'store loop': 7, 'folds, merges': 3 });
});

test('spans weigh by their calls', () => {
  assert.equal(costs([span, { ...span, callsPerSecond: 6000, onTimePct: 50 }]).onTimePct, 60);
});

test('a metric is summed over labels and nodes', () => {
  const page = '# HELP a_total calls 7\na_total{loop="0",why="a b"} 1.5E3\na_total{loop="1"} 2.0\nb 4';
  assert.deepEqual([...sumByName(`${page}\n${page}`)], [['a_total', 3004], ['b', 8]]);
});
