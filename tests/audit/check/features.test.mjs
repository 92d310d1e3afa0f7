// Planted flaws for the checks of letters, reminders, deletion, watches, restores and intruders.
import assert from 'node:assert/strict';
import { describe, test } from 'node:test';
import { brokenRules, history, plant, REJECTED, run } from './planting.mjs';
import { checkService, Timeline } from './service.mjs';

const player = (role) => ({ type: 'Player', key: role, party: 'p', role, status: 'confirmed' });
const update = (role, version, method, ...args) => ({ ...player(role), op: 'write', id: method + args, method, args, version });
const holding = (gold, lanterns) => ({ result: { gold, items: { LANTERN: lanterns } } });
const look = (role, version, gold, lanterns) => ({ ...player(role), op: 'read', version, ...holding(gold, lanterns) });

describe('gold', () => {
  const sound = {
    craft: update('crafter', 1, 'craftLantern'),
    lantern: look('crafter', 2, 80, 1),
    earn: update('giver', 1, 'earn', 20_000),
    small: update('giver', 2, 'give', 'friend', 1000),
    early: look('friend', 1, 1100),
    large: update('giver', 3, 'give', 'friend', 4000),
    tooLarge: { ...update('giver', 4, 'give', 'friend', 16_000), ...REJECTED },
    late: look('friend', 2, 5100),
    close: update('giver', 4, 'closeAccount'),
    login: { ...update('giver', 5, 'login'), ...REJECTED },
    repeat: update('giver', 2, 'give', 'friend', 1000),
    giver: { ...look('giver'), ...REJECTED, readBack: true },
    friend: { ...look('friend', 2, 5100), readBack: true },
    crafter: { ...look('crafter', 2, 80, 1), readBack: true },
    crown: { type: 'Treasury', key: 'crown', op: 'read', status: 'confirmed', result: 15_107, readBack: true },
  };
  plant(sound, [
    ['a gift that came twice', 'letter-once', { late: holding(6100) }],
    ['a gift that overtook another', 'letters-in-order', { late: holding(4100) }],
    ['a rejected gift that came', 'letter-only-if-confirmed', { late: holding(21_100) }],
    ['a gift that came before it was given', 'letter-only-if-confirmed', { early: holding(5100) }],
    ['a gift that came only after a restart', 'letter-delivered', { late: holding(1100) }],
    ['gold that never reached the treasury', 'gold-conserved', { crown: { result: 7 } }],
    ['gold that reached the treasury twice', 'gold-conserved', { crown: { result: 30_207 } }],
    ['gold that left a party with no closing', 'gold-conserved', { close: null, giver: look('giver', 3, 0) }],
    ['a closed account that came back', 'deleted-stays-deleted', { giver: look('giver', 0, 100) }],
    ['an update after a closing', 'deleted-stays-deleted', { login: { status: 'confirmed', version: 5 } }],
    ['an account that closed by itself', 'deleted-only-on-request', { early: REJECTED }],
    ['an outcome that a closing erased', 'first-outcome', { repeat: REJECTED }],
    ['a stale look', 'linearizable', { friend: { version: 1 } }],
    ['an update that stays in doubt', 'call-resolved', { login: { status: 'broken' } }],
    ['a reminder that never fired', 'reminder-once', { crafter: holding(80) }],
    ['a reminder that fired twice', 'reminder-once', { crafter: holding(80, 2) }],
    ['a reminder that fired early', 'reminder-not-early', { lantern: { startMs: 4000, endMs: 4005 } }],
  ]);

  test('a wrong clock excuses a missing reminder only if it was ahead, where and when the reminder was set', () => {
    const missing = { ...sound, crafter: { ...sound.crafter, ...holding(80) } };
    const wrongClock = (startMs, region = 'east', offsetMs = 3_600_000) => [{ clock: { region, offsetMs }, startMs, endMs: 60_000 }];
    assert.deepEqual(brokenRules(missing, wrongClock(0)), ['note: reminder set under a wrong clock is still waiting']);
    assert.deepEqual(brokenRules(missing, wrongClock(1000)), ['reminder-once']);
    assert.deepEqual(brokenRules(missing, wrongClock(0, 'west')), ['reminder-once']);
    assert.deepEqual(brokenRules(missing, wrongClock(0, 'east', -3_600_000)), ['reminder-once']);
  });

  test('of two looks that overlap, the one that began later may lack a gift', () => {
    const overlapping = { ...sound.early, startMs: 70_001, endMs: 70_002 };
    assert.deepEqual(brokenRules({ ...sound, overlapping }), []);
  });

  test('catches a reminder that fired late', () => {
    const isMet = (lanterns) => {
      const steps = { first: sound.earn, craft: sound.craft, lantern: look('crafter', 1, 80, lanterns) };
      return checkService(history(steps), new Timeline(run, [])).find(({ name }) => name === 'reminders-on-time').met;
    };
    assert.deepEqual([isMet(1), isMet(0)], [true, false]);
  });
});

const list = (entries) => ({ status: 'confirmed', version: entries.length, result: [...entries] });

describe('watches', () => {
  const log = { type: 'MultiLog', key: 'k' };
  const send = (id) => ({ ...log, op: 'write', id, receipt: id, status: 'tentative' });
  const confirm = (id, version) => ({ ...log, op: 'receipt', id, receipt: id, status: 'confirmed', version, result: version });
  const push = (entries, version) =>
    ({ ...log, op: 'push', watch: 0, view: 'tentative', ...list(entries), version, status: version < entries.length ? 'tentative' : 'confirmed' });
  plant({
    a: send('a'),
    first: push('a', 0),
    b: send('b'),
    second: push('ab', 0),
    aDone: confirm('a', 1),
    third: push('ab', 1),
    bDone: confirm('b', 2),
    fourth: push('ab', 2),
    end: { ...log, op: 'unwatch', watch: 0, target: 2 },
    last: { ...log, op: 'read', view: 'latest', ...list('ab'), readBack: true },
  }, [
    ['a version that falls', 'watch-never-backwards', { fourth: push('ab', 0) }],
    ['a value that never existed', 'prefix', { third: push('ba', 1) }],
    ['a value from the future', 'linearizable', { first: push('ab', 2) }],
    ["another region's tentative update", 'own-suffix', { second: { region: 'west' } }],
    ['an own update that leaves for a while', 'watch-keeps-own-updates', { third: push('a', 1) }],
    ['a watch that is stuck', 'watch-catches-up', { fourth: null }],
    ['a watch that ends by itself', 'well-formed', { third: { status: 'invalid' } }],
  ]);
});

describe('restores', () => {
  const log = { type: 'SingleLog', key: 'k' };
  const append = (id, version) => ({ ...log, op: 'write', id, status: 'confirmed', version, result: version });
  const moved = { region: 'west', move: 'here' };
  plant({
    a: append('a', 1),
    close: update('giver', 1, 'closeAccount'),
    restore: { op: 'restore', what: 'it', backupStartMs: 20_000, backupEndMs: 21_000 },
    b: append('b', 2),
    last: { ...log, op: 'read', ...list('ab'), readBack: true },
    giver: { ...look('giver'), ...REJECTED, readBack: true },
    crown: { type: 'Treasury', key: 'crown', op: 'read', status: 'confirmed', result: 107, readBack: true },
    back: { ...log, op: 'read', ...list('a'), restored: 'it' },
    giverBack: { ...look('giver'), ...REJECTED, restored: 'it' },
    repeat: { ...append('a', 1), restored: 'it' },
  }, [
    ['an update that the backup lacks', 'backup-holds-confirmed', { back: list('') }],
    ['a deletion that the backup lacks', 'backup-holds-confirmed', { giverBack: look('giver', 1, 100) }],
    ['a state that never was', 'restore-invents-nothing', { back: list('b') }],
    ['a state newer than the backup', 'restore-invents-nothing', { back: list('ab') }],
    ['an outcome that was forgotten', 'first-outcome', { repeat: { version: 2, result: 2 } }],
    ['an actor that stays out of reach', 'read-back', { back: { status: 'refused' } }],
    ["a survivor's actor that went back", 'survivor-loses-nothing', { restore: { lost: 'west' } }],
    ['an update that the lost region had before the backup', 'backup-holds-confirmed', { restore: { lost: 'west' }, b: moved, back: list('') }],
  ]);
});

describe('intruders', () => {
  plant({ call: { op: 'intrude', status: 'invalid', code: 401 } }, [
    ['one that gets in', 'intruders-kept-out', { call: { status: 'confirmed', code: 200 } }],
    ['one whose call is in doubt', 'intruders-kept-out', { call: { status: 'in_doubt', code: 504 } }],
  ]);
});
