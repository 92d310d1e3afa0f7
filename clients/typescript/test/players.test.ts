import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { InDoubt } from "tern-client";
import { MultiLog, SingleLog } from "../game/actors.js";
import { eventually } from "./support/cluster.js";
import { Script, type ScriptedSocket } from "./support/scripted.js";

const CONFIRMED = '"status":"confirmed","result":1,"version":1';

function latest(socket: ScriptedSocket) {
  const frame = JSON.parse(socket.requests.at(-1) ?? "");
  const [region, stream, ...numbers] = String(frame.idempotencyKey).split(".");
  return { ...frame, region, stream, numbers: numbers.map(Number) };
}

describe("a player's client", { timeout: 60_000 }, () => {
  test("numbers each actor's updates, with a floor that waits for the verdict", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(MultiLog, "k");
    const first = log.append("a");
    const socket = await script.asked();
    const opening = latest(socket);
    socket.answer('"status":"tentative","result":1,"version":0,"receipt":"r"');
    script.client.actor(SingleLog, "other").append("x").catch(() => {});
    log.append("b").catch(() => {});
    assert.deepEqual([opening.region, opening.numbers, opening.fresh], ["tern#4", [1, 1], true]);
    assert.deepEqual(latest(socket).numbers, [2, 1]);

    socket.emit("message", `{"id":${opening.id},${CONFIRMED}}`);
    await first;
    log.append("c").catch(() => {});

    assert.deepEqual(latest(socket).numbers, [3, 2]);
  });

  test("repeats the same key on a new socket, and no longer calls it fresh", async (t) => {
    const script = new Script(t);
    script.client.actor(MultiLog, "k").append("a").catch(() => {});
    const first = await script.asked();
    Object.assign(script.greeting, { regionId: 9 });
    first.emit("close");

    const repeat = latest(await script.asked());

    assert.deepEqual([repeat.idempotencyKey, repeat.fresh], [latest(first).idempotencyKey, undefined]);
  });

  test("names the node's pool in a shared actor's key, and keeps that key in a repeat", async (t) => {
    const script = new Script(t);
    Object.assign(script.greeting, { pool: "00000000000000aa", timeMs: 5_000_000 });
    script.client.actor(SingleLog, "k").append("a").catch(() => {});
    const first = await script.asked();
    assert.match(latest(first).idempotencyKey, /\.1\.1$/);
    script.client.actor(MultiLog, "k").append("a").catch(() => {});
    const { idempotencyKey } = latest(first);
    assert.match(idempotencyKey, /\.00000000000000aa\.50\d\d$/);
    Object.assign(script.greeting, { pool: "00000000000000bb", timeMs: 9_000_000 });
    first.emit("close");

    const second = await script.asked();
    await eventually("both repeats", () => second.requests.length === 2);

    assert.deepEqual([latest(second).idempotencyKey, latest(second).fresh], [idempotencyKey, undefined]);
    script.client.actor(MultiLog, "k").append("b").catch(() => {});
    assert.match(latest(second).idempotencyKey, /\.00000000000000bb\.90\d\d$/);
  });

  test("leaves the stream of a key that is in doubt, so that it can still be asked after", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(SingleLog, "k");
    const failure = log.append("a").catch((it) => it);
    (await script.asked()).emit("close");
    const socket = await script.asked();
    const doubted = latest(socket);
    socket.answer('"status":"invalid","reason":"the token has expired"');
    assert.ok((await failure) instanceof InDoubt);
    assert.equal((await failure).idempotencyKey, doubted.idempotencyKey);

    log.append("b").catch(() => {});

    assert.notEqual(latest(socket).stream, doubted.stream);
  });

  test("gives a node of an earlier release random keys", async (t) => {
    const script = new Script(t);
    script.greeting = {};
    script.client.actor(SingleLog, "k").append("a").catch(() => {});

    const { idempotencyKey, fresh } = latest(await script.asked());

    assert.match(idempotencyKey, /^[0-9a-f]{32}$/);
    assert.equal(fresh, undefined);
  });

  test("renews its token on the open socket", async (t) => {
    const tokens = ["first", "second"];
    const script = new Script(t, { token: () => tokens.shift() ?? "" });
    script.greeting.expiresInMs = 1000;

    const { op, token } = latest(await script.asked());

    assert.deepEqual([op, token, script.sockets.length], ["renew", "second", 1]);
  });

  test("gives up a node that froze in seconds, if it watches", async (t) => {
    const script = new Script(t, { silenceMs: 2500 });
    script.client.actor(SingleLog, "k").watching().entries(() => {});
    const socket = await script.asked();

    socket.answer(`"mark":"m",${CONFIRMED}`);

    const answeredMs = Date.now();
    await eventually("the socket to be given up", () => socket.closed);
    assert.ok(Date.now() - answeredMs < 40_000, "it waited as long as an idle client does");
  });

  test("does not ping a node that sends heartbeats, and gives it up as soon when they stop", async (t) => {
    const script = new Script(t, { silenceMs: 2500 });
    script.greeting.heartbeatMs = 3500;
    script.client.actor(SingleLog, "k").watching().entries(() => {});
    const socket = await script.asked();
    const timers = new Set<{ leftMs: number; action: () => void }>();
    t.mock.method(globalThis, "setTimeout", (action: () => void, leftMs: number) => {
      return [...timers.add({ leftMs, action })].at(-1);
    });
    const clearReal = clearTimeout;
    t.mock.method(globalThis, "clearTimeout", (it: never) => timers.delete(it) || clearReal(it));
    const pass = (ms: number) => {
      for (let passedMs = 0; passedMs < ms; passedMs += 100) {
        for (const timer of [...timers]) {
          timer.leftMs -= 100;
          if (timer.leftMs <= 0 && timers.delete(timer)) timer.action();
        }
      }
    };

    for (let beats = 0; beats < 5; beats++) {
      socket.emit("message", '{"id":-2,"status":"ok"}');
      pass(3700);
    }
    assert.deepEqual([socket.pings, socket.closed], [0, false]);

    pass(1500);
    assert.deepEqual([socket.pings, socket.closed], [1, true]);
  });

  test("gives up the third node that freezes as soon as the first", async (t) => {
    const script = new Script(t, { silenceMs: 1000 });
    const timers = t.mock.method(globalThis, "setTimeout");
    script.client.actor(SingleLog, "k").watching().entries(() => {});

    for (let freezes = 0; freezes < 3; freezes++) {
      const socket = await script.asked();
      for (let values = 0, pongs = 0; values < 120; values++) {
        socket.answer(`"mark":"m",${CONFIRMED}`);
        for (; pongs < socket.pings; pongs++) socket.emit("message", '{"id":0,"status":"ok"}');
        await sleep(10);
      }
      await eventually("the socket to be given up", () => socket.closed);
    }

    const waitsMs = timers.mock.calls.map((it) => it.arguments[1]);
    assert.ok(waitsMs.includes(1000) && !waitsMs.includes(4000), "it waited four times as long");
  });

  test("gives up a node that froze while nothing was awaited", async (t) => {
    const script = new Script(t, { silenceMs: 20 });

    await eventually("a second socket", () => script.sockets.length > 1);

    assert.equal(script.sockets[0]?.closed, true);
  });
});
