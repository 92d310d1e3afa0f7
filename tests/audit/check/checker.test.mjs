// A checker that finds nothing proves nothing, unless it finds what is planted. Each test doctors
// a sound history in one way, and names the rule that must catch it.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { checkService, Timeline } from './service.mjs';
import { checkSafety } from './verdict.mjs';

const counters = { handover_started: 0, checksum_mismatch: 0, shard_crashed: 0 };
const regions = ['east', 'west'].map((name) => ({ name, nodes: [1, 2, 3] }));
const run = { regions, stopMs: 60_000, countersBefore: counters, countersAfter: counters };
const CODES = { confirmed: 200, tentative: 202, rejected: 409, refused: 503, in_doubt: 504 };

const confirmed = (version, result = version) => ({ status: 'confirmed', version, result });
const list = (entries) => confirmed(entries.length, [...entries]);
const view = (prefix, suffix) =>
  ({ view: 'tentative', status: 'tentative', version: prefix.length, result: [...prefix, ...suffix] });
const write = (id, answer) => ({ op: 'write', id, ...answer });
const read = (answer) => ({ op: 'read', ...answer });
const accepted = (id) => write(id, { status: 'tentative', receipt: id });
const receipt = (id, answer) => ({ op: 'receipt', id, receipt: id, ...answer });
const west = (step) => ({ ...step, region: 'west' });

/** Steps follow one another without overlapping, unless they name their own times. */
const history = (type, steps) => Object.values(steps).filter(Boolean).map((step, i) => ({
  type, key: 'k', region: 'east', node: 'east-1', startMs: 10 * i, endMs: 10 * i + 5, code: CODES[step.status], ...step,
}));

const SOUND = {
  SingleLog: {
    a: write('a', confirmed(1)),
    b: write('b', { status: 'in_doubt' }),
    refused: write('r', { status: 'refused' }),
    rejected: write('x', { status: 'rejected', ifVersion: 9 }),
    early: read(list('ab')),
    c: west(write('c', confirmed(3))),
    repeat: write('a', confirmed(1)),
    late: read(list('abc')),
    last: read({ ...list('abc'), readBack: true }),
  },
  Counter: {
    a: write('a', confirmed(1)),
    early: read(confirmed(1)),
    b: write('b', { status: 'in_doubt' }),
    c: west(write('c', confirmed(3))),
    late: read(confirmed(3)),
    last: read({ ...confirmed(3), readBack: true }),
  },
  MultiLog: {
    a: accepted('a'),
    b: accepted('b'),
    lost: accepted('x'),
    w: west(accepted('w')),
    early: read(view('', 'abx')),
    aDone: receipt('a', confirmed(2)),
    bDone: receipt('b', confirmed(3)),
    xDone: receipt('x', { status: 'rejected', lost: true }),
    wDone: west(receipt('w', confirmed(1))),
    late: read(view('wa', 'b')),
    old: west(read({ ...list('w'), view: 'confirmed' })),
    last: read({ ...list('wab'), view: 'latest', readBack: true }),
    copy: read({ ...list('wab'), view: 'tentative', readBack: true }),
  },
};

const brokenRules = (type, changes, faults = []) =>
  Object.keys(checkSafety(history(type, { ...SOUND[type], ...changes }), new Timeline(run, faults)));
const finalRead = (answer) => ({ last: read({ ...answer, view: 'latest', readBack: true }) });

for (const type of Object.keys(SOUND)) {
  test(`a sound history of a ${type} passes`, () => assert.deepEqual(brokenRules(type, {}), []));
}

const DOCTORED = [
  ['SingleLog', 'a lost update', 'never-lost', finalRead(list('ab'))],
  ['SingleLog', 'a reordering', 'one-order', finalRead(list('cba'))],
  ['SingleLog', 'an update applied twice', 'applied-once', finalRead(list('abcb'))],
  ['SingleLog', 'a refused update that applied', 'refused-unapplied', finalRead(list('abcr'))],
  ['SingleLog', 'a rejected update that applied', 'rejected-unapplied', finalRead(list('abcx'))],
  ['SingleLog', 'an entry that nobody sent', 'nothing-invented', finalRead(list('abc?'))],
  ['SingleLog', 'a stale read', 'linearizable', { late: read(list('ab')) }],
  ['SingleLog', 'a read of the future', 'linearizable', { early: read(list('abc')) }],
  ['SingleLog', 'a read of a fork', 'prefix', { early: read(list('ar')) }],
  ['SingleLog', 'a repeat with another outcome', 'first-outcome', { repeat: write('a', { status: 'rejected' }) }],
  ['SingleLog', 'an ignored condition', 'if-version', { c: write('c', { ...confirmed(3), ifVersion: 1 }) }],
  ['SingleLog', 'a tentative answer', 'well-formed', { late: read(view('ab', 'c')) }],
  ['SingleLog', 'an actor that cannot be read back', 'read-back', finalRead({ status: 'refused' })],
  ['Counter', 'two activations that both commit', 'one-order', { c: write('c', confirmed(1)) }],
  ['Counter', 'a lost increment', 'never-lost', finalRead(confirmed(2))],
  ['Counter', 'an increment too many', 'applied-once', finalRead(confirmed(4))],
  ['Counter', 'a refused increment that applied', 'applied-once', { b: write('b', { status: 'refused' }) }],
  ['Counter', 'a stale read', 'linearizable', { late: read(confirmed(2)) }],
  ['Counter', 'a read of an increment not yet sent', 'linearizable', { early: read(confirmed(2)) }],
  ['MultiLog', 'a copy with its own order', 'prefix', { late: read(view('aw', 'b')) }],
  ['MultiLog', "another region's tentative update", 'own-suffix', { early: read(view('', 'abw')) }],
  ['MultiLog', 'an update in both prefix and suffix', 'applied-once', { late: read(view('wa', 'ab')) }],
  ['MultiLog', 'a suffix out of order', 'submission-order', { early: read(view('', 'xab')) }],
  ['MultiLog', 'a gap in the suffix', 'own-updates-shown', { early: read(view('', 'b')) }],
  ['MultiLog', 'an own update that vanished', 'own-updates-shown', { late: read(view('wa', '')) }],
  ['MultiLog', 'a silent drop', 'receipt-resolved', { xDone: receipt('x', { status: 'tentative' }) }],
  ['MultiLog', 'a confirmed receipt without its update', 'never-lost', { xDone: receipt('x', confirmed(4)) }],
  ['MultiLog', 'a stale latest view', 'linearizable', { old: read({ ...list('w'), view: 'latest' }) }],
  ['MultiLog', 'a copy that stays behind', 'copies-converge', { copy: { ...SOUND.MultiLog.copy, ...list('wa') } }],
  ['MultiLog', "a region's updates confirmed out of order", 'submission-order', {
    early: null, late: null, copy: null, ...finalRead(list('wba')),
    aDone: receipt('a', confirmed(3)), bDone: receipt('b', confirmed(2)),
  }],
];
for (const [type, flaw, rule, changes] of DOCTORED) {
  test(`${type}: catches ${flaw}`, () => assert.ok(brokenRules(type, changes).includes(rule)));
}

test('in a failover, a view binds the order of just those updates that were acknowledged', () => {
  const failover = [{ nodes: ['east-2'], startMs: 0, endMs: 1000 }];
  const swapped = {
    late: null, copy: null, ...finalRead(list('wba')),
    aDone: receipt('a', confirmed(3)), bDone: receipt('b', confirmed(2)),
  };
  const unacknowledged = { ...swapped, a: write('a', { status: 'in_doubt' }) };
  assert.deepEqual(brokenRules('MultiLog', swapped, failover), ['submission-order']);
  assert.deepEqual(brokenRules('MultiLog', unacknowledged, failover), []);
  assert.deepEqual(brokenRules('MultiLog', unacknowledged), ['submission-order']);
});

test('an acknowledged update may lose its place only if it was sent again, undecided, in a failover', () => {
  const failover = (node) => [{ nodes: [node], startMs: 0, endMs: 1000 }];
  const swapped = (again) => ({
    late: null, copy: null, ...finalRead(list('wba')),
    aDone: receipt('a', confirmed(3)), bDone: receipt('b', confirmed(2)), again,
  });
  const undecided = swapped({ ...accepted('a'), startMs: 16, endMs: 18 });
  const refused = swapped({ ...write('a', { status: 'refused' }), startMs: 16, endMs: 18 });
  const decided = swapped(write('a', confirmed(3)));
  assert.deepEqual(brokenRules('MultiLog', undecided, failover('east-2')), []);
  assert.deepEqual(brokenRules('MultiLog', undecided, failover('west-2')), ['submission-order']);
  assert.deepEqual(brokenRules('MultiLog', refused, failover('east-2')), ['submission-order']);
  assert.deepEqual(brokenRules('MultiLog', decided, failover('east-2')), ['submission-order']);
});

test('an update that was sent again still precedes all that are sent after its last answer', () => {
  const failover = [{ nodes: ['east-2'], startMs: 0, endMs: 1000 }];
  const swapped = {
    early: null, late: null, copy: null, ...finalRead(list('wba')),
    aDone: receipt('a', confirmed(3)), bDone: receipt('b', confirmed(2)),
    again: { ...accepted('a'), startMs: 6, endMs: 8 },
  };
  assert.deepEqual(brokenRules('MultiLog', swapped, failover), ['submission-order']);
});

const during = (how, ...nodes) => [{ nodes, startMs: 0, endMs: 1000, ...how }];
const KILL = during({ silent: true }, 'east-2');

test('one dead node excuses no change of order, since answers and views wait for the journal', () => {
  const swapped = {
    late: null, copy: null, ...finalRead(list('wba')),
    aDone: receipt('a', confirmed(3)), bDone: receipt('b', confirmed(2)),
  };
  const shownThenMoved = { ...swapped, a: write('a', { status: 'in_doubt' }) };
  const answeredThenMoved = { ...swapped, early: null, again: { ...accepted('a'), startMs: 16, endMs: 18 } };
  for (const changes of [shownThenMoved, answeredThenMoved]) {
    assert.deepEqual(brokenRules('MultiLog', changes, KILL), ['submission-order']);
    assert.deepEqual(brokenRules('MultiLog', changes, during({ silent: true }, 'east-2', 'east-3')), []);
  }
  const aSecondLate = { ...answeredThenMoved, a: { ...accepted('a'), startMs: -1000, endMs: 5 } };
  assert.deepEqual(brokenRules('MultiLog', aSecondLate, KILL), []);
});

test('only a replaced host that still runs may hide an acknowledged update', () => {
  const hidden = (faults) => brokenRules('MultiLog', { late: read(view('wa', '')) }, faults);
  const excused = ['note: own update hidden in a failover'];
  assert.deepEqual(hidden(KILL), ['own-updates-shown']);
  assert.deepEqual(hidden(during({ silent: true, frozenUntilMs: 50, dies: true }, 'east-2')), ['own-updates-shown']);
  assert.deepEqual(hidden(during({ silent: true, frozenUntilMs: 8000, endMs: 9000 }, 'east-2')), ['own-updates-shown']);
  assert.deepEqual(hidden(during({ silent: true, frozenUntilMs: 50 }, 'east-2')), excused);
  assert.deepEqual(hidden(during({}, 'east-2')), excused);
});

function isMet(name, records, faults = [], changes = {}) {
  return checkService(records, new Timeline({ ...run, ...changes }, faults)).find((f) => f.name === name).met;
}
const at = (startMs, step, tookMs = 5) => ({ ...step, startMs, endMs: startMs + tookMs });

test('a late answer counts, even from a node that is starting, less the time that its process stood still', () => {
  const late = history('SingleLog', [at(9000, read({ status: 'refused' }), 2001)]);
  const fault = (node, how) => [{ nodes: [node], silent: true, startMs: 8000, endMs: 12_000, ...how }];
  assert.equal(isMet('answered-in-2s', late, fault('east-1', {})), false);
  assert.equal(isMet('answered-in-2s', late, fault('east-1', { frozenUntilMs: 8900, dies: true })), false);
  assert.equal(isMet('answered-in-2s', late, fault('east-2', { frozenUntilMs: 11_000 })), false);
  assert.equal(isMet('answered-in-2s', late, fault('east-1', { frozenUntilMs: 11_000 })), true);
});

test('a call that is never answered counts, unless its node lost power while holding it', () => {
  const hung = history('SingleLog', [at(9000, read({ status: 'broken' }), 5000)]);
  const frozen = (dies) => [{ nodes: ['east-1'], silent: true, startMs: 8000, frozenUntilMs: 10_000, endMs: 12_000, dies }];
  assert.equal(isMet('answered-in-2s', hung, frozen(false)), false);
  assert.equal(isMet('answered-in-2s', hung, frozen(true)), true);
});

test('an update that a region has not seen after 3 s counts', () => {
  const seen = (entries) => history('MultiLog', [
    at(9000, write('a', confirmed(1))), at(12_500, west(read({ ...list(entries), view: 'confirmed' }))),
  ]);
  assert.equal(isMet('visible-in-3s', seen('')), false);
  assert.equal(isMet('visible-in-3s', seen('a')), true);
});

test('a cut-off region that refuses tentative updates counts', () => {
  const cut = [{ what: 'cut', links: true, startMs: 0, endMs: 20_000 }];
  const meanwhile = (step) => history('MultiLog', [at(9000, step)]);
  assert.equal(isMet('serves-during cut', meanwhile(write('a', { status: 'refused' })), cut), false);
  assert.equal(isMet('serves-during cut', meanwhile(accepted('a')), cut), true);
});

test('a region that waits for the others may refuse its minted keys, and nothing else', () => {
  const mayRefuse = (waits, type, key) => isMet('serves-during wait',
    history(type, [at(9000, write('a', { key, status: 'refused' }))]), [{ what: 'wait', waits, startMs: 0, endMs: 20_000 }]);
  assert.equal(mayRefuse('east', 'SingleLog', '~k'), true);
  assert.equal(mayRefuse('west', 'SingleLog', '~k'), false);
  assert.equal(mayRefuse('east', 'MultiLog', 'k'), false);
});

test('a cluster that never recovers, or answers nothing, counts', () => {
  assert.equal(isMet('serves-at-the-end', history('Counter', [at(59_000, read({ status: 'refused' }))])), false);
  assert.equal(isMet('serves-at-the-end', []), false);
});

test('a declined connection counts, unless its own node has been deleted', () => {
  const calls = history('Counter', [at(58_000, read({ status: 'unsent' })), at(59_000, read({ status: 'unsent' })),
    { ...at(59_500, read(confirmed(0))), node: 'east-3' }]);
  const drain = (node, endMs) => [{ nodes: [node], silent: true, deletes: node, startMs: 8000, endMs }];
  assert.equal(isMet('serves-at-the-end', calls, drain('east-1', 12_000)), true);
  assert.equal(isMet('serves-at-the-end', calls, drain('east-2', 12_000)), false);
  assert.equal(isMet('serves-at-the-end', calls, drain('east-1', 60_000)), false);
});

test('a handover that nobody asked for counts', () => {
  assert.equal(isMet('no-ping-pong', [], [], { countersAfter: { ...counters, handover_started: 1 } }), false);
});
