import assert from "node:assert/strict";
import { describe, test, type TestContext } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Refused } from "tern-client";
import { SingleLog } from "../game/actors.js";
import { Script } from "./support/scripted.js";

const CONFIRMED = '"status":"confirmed","result":1,"version":1';
const OVERLOADED = '"status":"refused","overloaded":true';

/** A client that was first refused as overloaded, and then served, over two seconds ago. */
async function pastItsGrace(t: TestContext): Promise<Script> {
  const script = new Script(t);
  const first = script.client.actor(SingleLog, "k").append("a");
  (await script.asked()).answer(OVERLOADED);
  (await script.asked(2)).answer(CONFIRMED);
  await first;
  await sleep(2100);
  (await script.asked()).requests.length = 0;
  return script;
}

describe("in an overload that lasts", { timeout: 60_000, concurrency: true }, () => {
  test("one call is retried for every ten that are answered", async (t) => {
    const script = await pastItsGrace(t);
    const log = script.client.actor(SingleLog, "k");
    for (let i = 1; i <= 10; i++) {
      const served = log.append("a");
      (await script.asked(i)).answer(CONFIRMED);
      await served;
    }

    const refused = log.append("b");
    (await script.asked(11)).answer(OVERLOADED);
    (await script.asked(12)).answer(OVERLOADED);

    await assert.rejects(refused, Refused);
  });

  test("a failover is ridden out, and a doubt is settled", async (t) => {
    const script = await pastItsGrace(t);

    const appended = script.client.actor(SingleLog, "k").append("b");
    const replies = ['"status":"refused"', '"status":"in_doubt"', OVERLOADED, CONFIRMED];
    for (const [i, reply] of replies.entries()) (await script.asked(i + 1)).answer(reply);

    assert.equal(await appended, 1);
  });
});

test("a second pause is ridden out like the first", { timeout: 60_000 }, async (t) => {
  const script = await pastItsGrace(t);
  await sleep(1500);

  const appended = script.client.actor(SingleLog, "k").append("b");
  (await script.asked(1)).answer(OVERLOADED);
  (await script.asked(2)).answer(CONFIRMED);

  assert.equal(await appended, 1);
});
