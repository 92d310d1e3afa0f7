import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { type Events, follow, Invalid, type Reading, Rejected } from "tern-client";

/** A follower that has been given "a" and "b", and whose query finds `missed`. */
function follower(missed: Events<string> | Error) {
  const heard: string[] = [];
  let listener: (reading: Reading<Events<string>>) => void;
  const { ended } = follow<string>(
    () => (missed instanceof Error ? Promise.reject(missed) : Promise.resolve(missed)),
    (_, given) => {
      listener = given;
      return { ended: new Promise<void>(() => {}), close: () => {} };
    },
    0,
    (line) => heard.push(line),
  );
  const push = (result: Events<string>) => listener({ result, tentative: false } as Reading<Events<string>>);
  push({ last: 2, events: ["a", "b"], stamps: [1, 2] });
  return { heard, ended, push };
}

describe("a follower of events", () => {
  const other = { last: 4, events: ["y", "z"], stamps: [12, 13, 14] };

  test("ends if the log's numbers fall", () => {
    assert.throws(() => follower(other).push({ last: 1, events: ["a"], stamps: [1] }), Invalid);
  });

  test("ends if the log says that its number was taken back", { timeout: 5000 }, async () => {
    const { ended, push } = follower(new Rejected("the log has gone back, as after a restore or a promotion; follow it anew, from 0"));
    push({ last: 2 ** 50, events: ["z"], stamps: [13, 14] });
    await assert.rejects(ended, Invalid);
  });

  test("ends if other events have taken the numbers meanwhile", { timeout: 5000 }, async () => {
    const { heard, ended, push } = follower(other);
    push({ last: 4, events: ["z"], stamps: [13, 14] });
    await assert.rejects(ended, Invalid);
    assert.deepEqual(heard, ["a", "b"]);
  });
});
