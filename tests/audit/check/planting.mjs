// How the tests of the checks plant a flaw in a sound history.
import assert from 'node:assert/strict';
import { test } from 'node:test';
import { Timeline } from './service.mjs';
import { checkSafety } from './verdict.mjs';

const regions = ['east', 'west'].map((name) => ({ name, nodes: [1, 2, 3] }));
export const run = { regions, crownGoldBefore: 7, stopMs: 60_000, countersBefore: {}, countersAfter: {} };
const CODES = { confirmed: 200, tentative: 202, rejected: 409, refused: 503 };
export const REJECTED = { status: 'rejected', version: undefined, result: undefined };

/** Steps are 10 s apart, unless they name their own times. */
export const history = (steps) => Object.values(steps).filter(Boolean).map((step, i) => ({
  region: 'east', node: 'east-1', startMs: 10_000 * i, endMs: 10_000 * i + 5, code: CODES[step.status], ...step,
}));
export const brokenRules = (steps, faults = []) => Object.keys(checkSafety(history(steps), new Timeline(run, faults)));

/** Each flaw changes some fields of some steps of a sound history, or removes a step with null. */
export function plant(sound, flaws) {
  test('a sound history passes', () => assert.deepEqual(brokenRules(sound), []));
  for (const [flaw, rule, changes] of flaws) {
    const changed = Object.entries(changes).map(([name, change]) => [name, change && { ...sound[name], ...change }]);
    test(`catches ${flaw}`, () => {
      const broken = brokenRules({ ...sound, ...Object.fromEntries(changed) });
      assert.ok(broken.some((name) => name.split(',')[0] === rule), `found only: ${broken}`);
    });
  }
}
