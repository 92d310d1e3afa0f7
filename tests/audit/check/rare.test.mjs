// Planted flaws for the checks of sockets, views, tasks, repeats after a restore, and what an operator is shown.
import assert from 'node:assert/strict';
import { describe, test } from 'node:test';
import { brokenRules, history, plant, run } from './planting.mjs';
import { checkService, Timeline } from './service.mjs';
import { failuresOf } from './verdict.mjs';

const list = (entries) => ({ status: 'confirmed', version: entries.length, result: [...entries] });
const log = { type: 'MultiLog', key: 'k' };
const append = (id, version) => ({ ...log, op: 'write', id, status: 'confirmed', version, result: version });
const read = (view, entries) => ({ ...log, op: 'read', view, ...list(entries) });
const last = (entries) => ({ ...read('latest', entries), readBack: true });

describe('the order of a socket', () => {
  const sent = (place) => ({ socket: 0, sent: place, startMs: place, endMs: 100 });
  const sound = {
    refused: { ...log, op: 'write', id: 'a', status: 'refused', ...sent(1) },
    b: { ...append('b', 2), ...sent(2) },
    a: { ...append('a', 1), ...sent(3) },
    c: { ...append('c', 3), ...sent(4) },
    last: last('abc'),
  };
  plant(sound, [
    ['two updates in flight that change places', 'socket-order', { b: append('b', 3), c: append('c', 2), last: list('acb') }],
    ['a repeated key that takes a later place', 'socket-order', { a: append('a', 2), b: append('b', 1), last: list('bac') }],
  ]);
  test('no fault excuses it', () => {
    const swapped = { ...sound, a: { ...sound.a, ...append('a', 2) }, b: { ...sound.b, ...append('b', 1) }, last: last('bac') };
    assert.deepEqual(brokenRules(swapped, [{ nodes: ['east-1', 'east-2'], startMs: 0, endMs: 1e6 }]), ['socket-order']);
  });
});

describe('the receipt of an update without a key', () => {
  const verdict = { ...append('a', 1), op: 'receipt', receipt: 'a' };
  plant({
    a: { ...log, op: 'write', id: 'a', status: 'tentative', receipt: 'a', socket: 0, unkeyed: true },
    pushed: { ...verdict, socket: 0, pushed: true },
    later: verdict,
    last: last('a'),
  }, [
    ['one that has forgotten its result, as it may', 'note: receipt without its result', { later: { result: null, version: 2 } }],
    ['the same, for an update with a key', 'first-outcome', { a: { unkeyed: false }, later: { result: null } }],
    ['the same, though the socket was never told', 'first-outcome', { pushed: { socket: undefined }, later: { result: null } }],
    ['the same, though nobody was ever told', 'one-order', { pushed: null, later: { result: null } }],
    ['one with another result', 'first-outcome', { later: { result: 2 } }],
    ['one that names a version without the update', 'first-outcome', { later: { result: null, version: 0 } }],
    ['one that changes its verdict', 'first-outcome', { later: { result: null, status: 'rejected' } }],
  ]);
});

describe('views that go back', () => {
  const sound = {
    a: append('a', 1),
    b: { ...append('b', 2), region: 'west' },
    latest: { ...read('latest', 'ab'), socket: 0 },
    stranger: read('confirmed', 'a'),
    shown: read('tentative', 'ab'),
    again: read('confirmed', 'ab'),
    last: last('ab'),
  };
  plant(sound, [
    ['a socket that is shown less than it was told', 'never-less-than-told', { stranger: { socket: 0 } }],
    ['an ignored minVersion', 'never-less-than-told', { stranger: { minVersion: 2 } }],
    ['a view without a verdict that its region gave', 'region-never-back', { stranger: list('') }],
    ['a view older than one that its region showed', 'region-never-back', { again: list('a') }],
  ]);
  test('a stalled store may take back a view, but not a verdict, and a dead node neither', () => {
    const stall = [{ nodes: ['east-1', 'east-2'], startMs: 0, endMs: 41_000 }];
    const back = { ...sound, again: read('confirmed', 'a') };
    assert.deepEqual(brokenRules(back, stall), []);
    assert.deepEqual(brokenRules({ ...sound, again: read('confirmed', '') }, stall), ['region-never-back']);
    assert.deepEqual(brokenRules(back, [{ nodes: ['east-2'], silent: true, startMs: 0, endMs: 1e6 }]), ['region-never-back']);
  });
  test('a sound node may take back a verdict only as the isolation of another begins or ends', () => {
    // The old view comes through east-1, at 50 s.
    const during = (node, startMs, endMs) => brokenRules({ ...sound, again: read('confirmed', '') }, [{ nodes: [node], startMs, endMs }]);
    const excused = ['note: older view in a failover'];
    assert.deepEqual(during('east-2', 15_000, 55_000), ['region-never-back']);
    assert.deepEqual(during('east-1', 15_000, 55_000), excused);
    assert.deepEqual(during('east-2', 48_000, 55_000), excused);
    assert.deepEqual(during('east-2', 15_000, 51_000), excused);
  });
});

describe('what fails a run', () => {
  const call = (tookMs) => ({ ...read('latest', ''), startMs: 56_000, endMs: 56_000 + tookMs });
  const countersAfter = { checksum_mismatch: 0, shard_crashed: 0 };
  const failures = (calls, { timed = true, logs, busy } = {}) =>
    failuresOf(checkService(history(calls), new Timeline({ ...run, countersAfter, busy, rejoins: true }, []), logs), timed).map(({ name }) => name);

  test('an alarm of a node that has since been restarted', () => {
    assert.deepEqual(failures([call(5)], { logs: 'INFO shard 7 is open in epoch 3' }), []);
    assert.deepEqual(failures([call(5)], { logs: 'ERROR shard 7 failed in epoch 3, and will be reloaded from the store' }), ['no-alarm']);
    assert.deepEqual(failures([call(5)], { logs: "ERROR the copy of MultiLog 'k' differs from its sequencer at version 4; reloading it" }), ['no-alarm']);
  });
  test('one late answer among 20,000', () => {
    const counts = Array(20_000).fill({ ...call(5), type: 'Counter' });
    assert.deepEqual(failures([...counts, call(2001)]), ['answered-in-2s']);
  });
  test('a late answer in the quick audit, unless the cores were busy meanwhile', () => {
    const whileBusy = (startMs, endMs, timed = false) => failures([call(2001)], { timed, busy: [{ startMs, endMs }] });
    assert.deepEqual(whileBusy(55_000, 55_900), ['answered-in-2s']);
    assert.deepEqual(whileBusy(57_000, 57_250), []);
    assert.deepEqual(whileBusy(57_000, 57_250, true), ['answered-in-2s']);
  });
});

describe('tasks', () => {
  const steps = { left: ['l', 1], right: ['r', 100], tip: ['l', 10], chest: ['c', 1500] };
  const entry = (side, step, payee = steps[step][0]) =>
    ({ trade: 't', step: `${side} ${step}`, payee, amount: (side === 'paid' ? -1 : 1) * steps[step][1] });
  const holding = (...book) => ({ result: { balance: book.reduce((sum, { amount }) => sum + amount, 0), count: book.length, book } });
  const purse = (key, ...book) => ({ type: 'Purse', key, op: 'read', status: 'confirmed', readBack: true, ...holding(...book) });
  const paid = (...names) => names.map((step) => entry('paid', step));
  const call = { type: 'Purse', key: 'p', op: 'write', id: 't', args: ['t', 'l', 'r'], status: 'confirmed', result: ['l', 'c', '1500'] };
  plant({
    doubt: { ...call, status: 'in_doubt', code: 504 },
    done: call,
    repeat: call,
    early: { ...purse('l', entry('got', 'left')), readBack: false },
    payer: purse('p', ...paid('left', 'right', 'tip', 'chest')),
    left: purse('l', entry('got', 'left'), entry('got', 'tip')),
    right: purse('r', entry('got', 'right')),
    chest: purse('c', entry('got', 'chest')),
    other: purse('d'),
  }, [
    ['one branch applied twice and the other dropped', 'task-is-one-run', { payer: holding(...paid('left', 'left', 'tip', 'chest')) }],
    ['a retry that mints another key', 'task-is-one-run', { other: holding(entry('got', 'chest', 'd')) }],
    ['a result that its updates do not lead to', 'task-is-one-run', { done: { result: ['r', 'c', '1500'] }, repeat: null }],
    ['gold that is paid and never arrives', 'gold-conserved', { right: holding() }],
    ['a repeat with another result', 'first-outcome', { repeat: { result: ['l', 'd', '1500'] } }],
    ['a task that stays in doubt', 'task-finishes', { done: null, repeat: null }],
    ['a book that is rewritten', 'prefix', { early: holding(entry('got', 'tip')) }],
    ['a field that an upgrade resets', 'fields-kept', { right: { result: { ...holding(entry('got', 'right')).result, balance: 0 } } }],
    ['a purse that cannot be read', 'read-back', { other: { status: 'refused' } }],
  ]);
});

describe('repeats of what a restore undid', () => {
  const undone = { restored: 'it', undone: true };
  plant({
    restore: { op: 'restore', what: 'it', backupStartMs: 0, backupEndMs: 1, lost: 'east' },
    a: append('a', 1),
    last: last('a'),
    back: { ...read('latest', ''), restored: 'it' },
    repeat: { ...append('a', 1), ...undone },
    after: { ...read('latest', 'a'), ...undone },
  }, [
    ['one that is confirmed and not applied', 'confirmed-repeat-applied', { after: list('') }],
    ['one that is applied twice', 'applied-once', { after: list('aa') }],
    ['one of a single instance that is rejected', 'call-resolved', { repeat: { type: 'SingleLog', status: 'rejected' }, after: { type: 'SingleLog' } }],
  ]);
});

describe('minted keys of regions that never existed', () => {
  plant({ call: { op: 'haunt', status: 'refused' } }, [['an update that is accepted', 'unknown-region-refused', { call: { status: 'tentative' } }]]);
});

describe('what an operator is shown', () => {
  const seen = (kind, facts) => ({ op: 'observe', kind, ...facts });
  const minted = { type: 'SingleLog', key: '~1~0' };
  plant({
    stops: seen('node-stops', { exited: true, exitCode: 2, output: 'store.groups is 1', mustSay: 'store.groups', deleted: [] }),
    status: seen('status-tells', { exitCode: 3, output: 'see tern backup --stopped', mustSay: 'backup --stopped' }),
    waits: seen('region-waits', { region: 'east', ready: [], sinceMs: 0, atMs: 35_000 }),
    upgrade: seen('upgrade-refused', { exitCode: 1, output: 'lacks Purse.gold', mustSay: 'Purse.gold', restarted: [] }),
    scrub: seen('scrub-mends', { repairs: 0, rebuilds: 1 }),
    write: { ...append('a', 1), ...minted },
    last: { ...last('a'), ...minted },
  }, [
    ['a node that runs on a wrong disk', 'node-stops', { stops: { exited: false } }],
    ['a node that stops without the reason', 'node-stops', { stops: { output: 'NullPointerException' } }],
    ['a node that deletes before it stops', 'node-stops', { stops: { deleted: ['a log'] } }],
    ['a status that says all is well', 'status-tells', { status: { exitCode: 0 } }],
    ['a status without the way out', 'status-tells', { status: { output: 'no leader' } }],
    ['a lone empty node that is ready', 'region-waits', { waits: { ready: ['east-1'] } }],
    ['a lone empty node that confirms', 'region-waits', { waits: { atMs: 55_000 } }],
    ['damage that is never found', 'scrub-mends', { scrub: { rebuilds: 0 } }],
    ['a harmful upgrade that succeeds', 'upgrade-refused', { upgrade: { exitCode: 0 } }],
    ['a harmful upgrade that stops a node first', 'upgrade-refused', { upgrade: { restarted: ['east-1'] } }],
  ]);
});

test('warm copies that fall silent while the disks stall count', () => {
  const stall = { what: 'stall', nodes: [], stalls: 'east', dead: 'east-2', startMs: 1000, deadMs: 1000, stalledUntilMs: 20_000, endMs: 20_000 };
  const call = (copy, startMs, served) =>
    ({ ...read('tentative', ''), key: `k-regular${copy}`, startMs, endMs: startMs + 5, ...(!served && { status: 'refused' }) });
  const isMet = (...rounds) => {
    const calls = [[1, 1, 1], ...rounds].flatMap((round, i) => round.map((served, copy) => call(copy, 6000 * i, served)));
    return checkService(history(calls), new Timeline(run, [stall])).find(({ name }) => name === 'warm-copies-serve').met;
  };
  assert.equal(isMet([1, 1, 0], [1, 1, 0]), true);
  assert.equal(isMet([1, 0, 0], [1, 0, 0]), false);
  assert.equal(isMet([1, 1, 0], [1, 0, 0]), false);
  assert.equal(isMet(), false);
});
