import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { type ActorType, Invalid, UnreadableResult } from "tern-client";
import { Guild, Player, SingleLog } from "../game/actors.js";
import { firstLacking, type Structs } from "../src/results.js";
import { Script } from "./support/scripted.js";

const confirmed = (result: unknown) => `"status":"confirmed","version":3,"mark":"m","result":${JSON.stringify(result)}`;
const PROFILE = { name: "ana", items: {}, lastLogin: null };

describe("a result of another build", { timeout: 60_000 }, () => {
  test("fails if it lacks a field, and not if it has one more", async (t) => {
    const script = new Script(t);
    const ana = script.client.actor(Player, "ana");

    const renamed = ana.profile();
    (await script.asked()).answer(confirmed({ ...PROFILE, coins: 101 }));
    await assert.rejects(renamed, { name: "UnreadableResult", message: /Profile\.gold/ });

    const grown = ana.profile();
    (await script.asked(2)).answer(confirmed({ ...PROFILE, gold: 101, gems: 2 }));
    assert.equal((await grown).gold, 101);

    const versioned = ana.withVersion().profile();
    (await script.asked(3)).answer(confirmed(PROFILE));
    const reading = await versioned;
    assert.equal(reading.version, 3);
    assert.throws(() => reading.result, UnreadableResult);
  });

  test("ends a watch", async (t) => {
    const script = new Script(t);
    const shown: unknown[] = [];
    const guild = script.client.actor(Guild, "owls");
    const watch = guild.watching().chat(({ result }) => shown.push(result));

    (await script.asked()).answer(confirmed([{ author: "ana", sentAt: "2027-01-01T00:00:00Z" }]));

    await assert.rejects(watch.ended, { name: "UnreadableResult", message: /Message\.text/ });
    assert.deepEqual(shown, []);
  });

  test("is looked through at any depth", () => {
    const structs: Structs = {
      Pet: { fields: { age: null, young: { each: "Pet" } } },
      Loot: { variants: { Pet: "Pet", Coin: null } },
    };
    const pet = { age: 1, young: [] };
    const lacking = (loot: unknown) => firstLacking([[pet, loot]], { pairs: ["Pet", "Loot"] }, structs);

    assert.equal(lacking({ $type: "Pet", age: 2, young: [pet, null, { young: [] }] }), "Pet.age");
    assert.equal(lacking(7), "Loot.$type");
    for (const whole of [null, { $type: "Pet", ...pet }, { $type: "Coin", value: "PENNY" }, { $type: "Newer" }]) {
      assert.equal(lacking(whole), undefined);
    }
  });
});

test("a function is not sent as null", async (t) => {
  const log = new Script(t, { timeoutMs: 1000 }).client.actor(SingleLog, "k");

  await assert.rejects(log.append((() => {}) as never), Invalid);
});

test("a reference with a method named `then` can be awaited, and called", { timeout: 60_000 }, async (t) => {
  const script = new Script(t);
  const Story: ActorType<"single", { updates: { then(line: string): number }; queries: object; tasks: object }> = {
    name: "Story",
    instances: "single",
    names: { updates: ["then"], queries: [], tasks: [] },
  };
  const story = script.client.actor(Story, "k");

  for (const face of [story, story.withVersion()] as unknown[]) assert.equal(await face, face);
  const told = story.then("the end");
  (await script.asked()).answer(confirmed(7));
  assert.equal(await told, 7);
});
