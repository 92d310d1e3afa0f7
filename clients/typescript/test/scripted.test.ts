import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { type ActorType, InDoubt, Invalid, Refused } from "tern-client";
import { MultiLog, SingleLog } from "../game/actors.js";
import { eventually } from "./support/cluster.js";
import { Script, type ScriptedSocket } from "./support/scripted.js";

const CONFIRMED = '"status":"confirmed","result":1,"version":1';
const LONG_AGO_MS = 1_500_000_000_000;

function dateOf(socket: ScriptedSocket): number {
  return JSON.parse(socket.requests.at(-1)!).keyDate;
}

function assertNear(dateMs: number, expectedMs: number): void {
  assert.ok(Math.abs(dateMs - expectedMs) < 60_000, `${dateMs} is not near ${expectedMs}`);
}

describe("against scripted nodes", { timeout: 60_000 }, () => {
  test("a client keeps to the region that it reached first", async (t) => {
    const script = new Script(t, { nodes: ["http://west", "http://far-east"] });
    const appended = script.client.actor(SingleLog, "k").append("a");
    (await script.asked()).emit("close");

    const next = await script.asked();
    next.answer(CONFIRMED);

    assert.match(next.url, /west/);
    assert.equal(await appended, 1);
  });

  test("a verdict is awaited beyond the timeout, and is never refused", async (t) => {
    const script = new Script(t, { timeoutMs: 10 });
    script.online = false;
    const [awaited, abandoned] = [script.client.verdict("a"), script.client.verdict("b")];
    const ends = Promise.allSettled([awaited, abandoned]);
    await sleep(100);
    script.online = true;

    const socket = await Promise.race([script.asked(2), awaited.then(() => assert.fail())]);
    socket.requests.pop();
    socket.answer(CONFIRMED);
    script.client.close();

    await ends;
    assert.deepEqual(await awaited, { result: 1, version: 1 });
    await assert.rejects(abandoned, InDoubt);
  });

  test("a call that times out on a sound socket does not call its region unreachable", async (t) => {
    const script = new Script(t, { timeoutMs: 10 });
    const connected = script.client.verdict("a");
    (await script.asked()).answer(CONFIRMED);
    await connected;

    await assert.rejects(script.client.actor(SingleLog, "k").append("a"), /did not answer in time/);
  });

  test("an endless timeout does not end a call at once", async (t) => {
    const script = new Script(t, { timeoutMs: Infinity });
    const entries = script.client.actor(SingleLog, "k").entries();
    const ended = Promise.allSettled([entries]);
    const socket = await script.asked();
    await sleep(20);
    socket.answer(CONFIRMED);

    assert.deepEqual(await ended, [{ status: "fulfilled", value: 1 }]);
  });

  test("a key that is in doubt stays so when its repeat reaches no node", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(SingleLog, "k");
    const first = log.append("a").catch((failure: InDoubt) => failure.idempotencyKey!);
    await script.asked();
    script.client.close();

    await assert.rejects(log.withIdempotencyKey(String(await first)).append("a"), InDoubt);
    await assert.rejects(log.withIdempotencyKey("sent by another").append("a"), InDoubt);
    await assert.rejects(log.append("a"), Refused);
  });

  test("and when its repeat is turned away for its token", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(SingleLog, "k").withIdempotencyKey("once");
    const expired = '"status":"invalid","reason":"the token has expired"';
    const first = log.append("a");
    (await script.asked()).emit("close");
    (await script.asked()).answer(expired);
    await assert.rejects(first, InDoubt);

    const repeat = log.append("a");
    (await script.asked(2)).answer(expired);

    await assert.rejects(repeat, InDoubt);
  });

  test("a repeat after a long sleep bears the date of the call that is in doubt", async (t) => {
    const script = new Script(t);
    script.timeMs = LONG_AGO_MS;
    const log = script.client.actor(SingleLog, "k").withIdempotencyKey("once");
    const first = log.append("a");
    const lost = await script.asked();
    script.timeMs += 3_600_000;
    lost.emit("close");
    (await script.asked()).answer('"status":"invalid"');
    await assert.rejects(first, InDoubt);

    const repeat = log.append("a");
    const socket = await script.asked(2);
    assertNear(dateOf(socket), LONG_AGO_MS);
    socket.answer(CONFIRMED);
    await repeat;

    log.append("a new call").catch(() => {});
    assertNear(dateOf(await script.asked(3)), script.timeMs - 15 * 60_000);
  });

  test("a verdict that could not be asked for is in doubt", async (t) => {
    const script = new Script(t, { token: () => Promise.reject(new Error("timed out")) });

    await assert.rejects(script.client.verdict("a"), InDoubt);
  });

  test("a result that is no longer kept is not given as null", async (t) => {
    const script = new Script(t);
    const dropped = '"status":"confirmed","result":null,"resultDropped":true,"version":7';
    const appended = script.client.actor(SingleLog, "k").append("a");
    (await script.asked()).answer(dropped);
    await assert.rejects(appended, { name: "ResultDropped" });

    const verdict = script.client.verdict("a");
    (await script.asked(2)).answer(dropped);
    const confirmed = await verdict;
    assert.equal(confirmed.version, 7);
    assert.throws(() => confirmed.result, { name: "ResultDropped" });

    const repeat = script.client.actor(MultiLog, "k").tentatively().append("a");
    (await script.asked(3)).answer(dropped);
    const first = await repeat;
    assert.throws(() => first.result, { name: "ResultDropped" });
  });

  test("a receipt that has expired leaves its update in doubt", { timeout: 20_000 }, async (t) => {
    const script = new Script(t);
    const verdict = script.client.verdict("a");

    (await script.asked()).answer('"status":"in_doubt","final":true');

    await assert.rejects(verdict, InDoubt);
  });

  test("a call waits for the next node once this one says that it is stopping", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(SingleLog, "k");
    log.append("open").catch(() => {});
    const stopping = await script.asked();
    stopping.emit("message", '{"id":-2,"status":"ok","stopping":true}');

    log.append("next").catch(() => {});

    assert.equal(stopping.requests.length, 1);
    stopping.answer(CONFIRMED);
    stopping.emit("close");
    assert.match(String((await script.asked()).requests), /"fresh":true.*"next"/);
  });

  test("a connection that keeps breaking takes up its receipts no faster than a node allows", async (t) => {
    const script = new Script(t);
    const nowMs = performance.now();
    t.mock.method(performance, "now", () => nowMs);
    for (let i = 0; i < 1000; i++) script.client.verdict(`r${i}`).catch(() => {});

    (await script.asked(1000)).emit("close");

    assert.ok((await script.asked()).requests.length < 50);
  });

  test("a key that is null is no key, so the client makes one", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(SingleLog, "k").withIdempotencyKey(null as never);
    log.append("a").catch(() => {});

    assert.equal(typeof JSON.parse((await script.asked()).requests[0]!).idempotencyKey, "string");
  });

  test("a client keeps to the subject that it was first taken for", async (t) => {
    const tokenOf = (claims: string) => `e30.${Buffer.from(claims).toString("base64url")}.x`;
    for (const [first, second] of [
      ['{"sub":"guest"}', '{"sub":"ana"}'],
      ['{"sub": 76561198000000001}', '{"sub": 76561198000000002}'],
      ['{"iss":"steam","sub":"7"}', '{"iss":"epic","sub":"7"}'],
    ] as const) {
      let token = tokenOf(first);
      const script = new Script(t, { token: () => token });
      const appended = script.client.actor(SingleLog, "k").append("a");
      const socket = await script.asked();
      token = tokenOf(second);
      socket.emit("close");

      await assert.rejects(appended, { name: "InDoubt", message: /another subject/ });
    }
  });

  test("a tentative answer's version is remembered too", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(MultiLog, "k");
    const shown = log.entries();
    (await script.asked()).answer('"status":"tentative","result":[],"version":13');
    await shown;
    log.withView("confirmed").entries().catch(() => {});

    assert.equal(JSON.parse((await script.asked(2)).requests[1]!).minVersion, 13);
  });

  test("an update is not sent again once its outcome may be forgotten", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(SingleLog, "k");
    const sent = log.append("sent");
    sent.catch(() => {});
    (await script.asked()).emit("close");
    const unsent = log.append("unsent");
    const now = Date.now;
    t.mock.method(Date, "now", () => now() + 22 * 60_000);

    const next = await script.asked();
    assert.deepEqual(
      next.requests.map((it) => JSON.parse(it).args),
      [["unsent"]],
    );
    next.answer(CONFIRMED);

    await assert.rejects(sent, InDoubt);
    assert.equal(await unsent, 1);
  });

  test("an update is dated by the region's time, and a repeat keeps the date", async (t) => {
    const script = new Script(t);
    script.timeMs = LONG_AGO_MS;
    script.client.actor(SingleLog, "k").append("a").catch(() => {});
    const first = await script.asked();
    script.timeMs += 600_000;
    first.emit("close");

    assertNear(dateOf(first), LONG_AGO_MS);
    assert.equal(dateOf(await script.asked()), dateOf(first));
  });

  test("a key that was given is dated as if it were about to end", async (t) => {
    const script = new Script(t);
    script.timeMs = LONG_AGO_MS;
    script.client.actor(SingleLog, "k").withIdempotencyKey("given").append("a").catch(() => {});

    assertNear(dateOf(await script.asked()), LONG_AGO_MS - 15 * 60_000);
  });

  for (const stepMs of [3_600_000, -3_600_000]) {
    test(`after its clock is set by ${stepMs} ms, a device asks the time and then sends in order`, async (t) => {
      const script = new Script(t);
      script.timeMs = LONG_AGO_MS;
      const log = script.client.actor(MultiLog, "k");
      log.entries().catch(() => {});
      const socket = await script.asked();
      const now = Date.now;
      t.mock.method(Date, "now", () => now() + stepMs);
      for (const entry of ["a", "b"]) log.append(entry).catch(() => {});
      assert.deepEqual([socket.pings, socket.requests.length], [1, 1]);

      socket.emit("message", JSON.stringify({ id: 0, status: "ok", timeMs: LONG_AGO_MS }));

      assert.deepEqual(socket.requests.slice(1).map((it) => JSON.parse(it).args), [["a"], ["b"]]);
      assertNear(dateOf(socket), LONG_AGO_MS);
    });
  }

  test("a time that waited while the device slept dates no call", async (t) => {
    const script = new Script(t, { silenceMs: 200 });
    script.timeMs = LONG_AGO_MS;
    const log = script.client.actor(SingleLog, "k");
    const socket = script.sockets[0]!;
    await eventually("a ping", () => socket.pings > 0);
    const now = Date.now;
    t.mock.method(Date, "now", () => now() + 3_600_000);

    socket.emit("message", JSON.stringify({ id: 0, status: "ok", timeMs: LONG_AGO_MS }));
    log.append("a").catch(() => {});
    socket.emit("message", JSON.stringify({ id: 0, status: "ok", timeMs: LONG_AGO_MS + 3_600_000 }));

    assertNear(dateOf(socket), LONG_AGO_MS + 3_600_000);
  });

  test("a refused call is dated anew", async (t) => {
    const script = new Script(t);
    script.timeMs = LONG_AGO_MS + 3_600_000;
    script.client.actor(SingleLog, "k").append("a").catch(() => {});
    const socket = await script.asked();

    socket.emit("message", JSON.stringify({ id: 0, status: "ok", timeMs: LONG_AGO_MS }));
    socket.answer('"status":"refused","reason":"the date is ahead"');

    assertNear(dateOf(await script.asked(2)), LONG_AGO_MS);
  });

  test("a node that tells no time is sent no date", async (t) => {
    const script = new Script(t);
    script.client.actor(SingleLog, "k").append("a").catch(() => {});

    assert.equal(dateOf(await script.asked()), undefined);
  });

  test("a key that was given may be a repeat, so it is sent soon or never", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(SingleLog, "k");
    const repeat = log.withIdempotencyKey("first sent 14 minutes ago").append("repeat");
    repeat.catch(() => {});
    log.append("new").catch(() => {});
    const now = Date.now;
    t.mock.method(Date, "now", () => now() + 6 * 60_000);

    assert.deepEqual(
      (await script.asked()).requests.map((it) => JSON.parse(it).args),
      [["new"]],
    );
    await assert.rejects(repeat, InDoubt);
  });

  test("a repeat that was made before the first call ended shares its doubt", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(SingleLog, "k").withIdempotencyKey("clicked twice");
    const first = log.append("a");
    (await script.asked()).emit("close");
    const second = log.append("a");
    script.client.close();

    await Promise.all([assert.rejects(first, InDoubt), assert.rejects(second, InDoubt)]);
  });

  test("a watch is given no value that its node could not read, and goes on", async (t) => {
    const script = new Script(t);
    const seen: unknown[] = [];
    const log = script.client.actor(SingleLog, "k");
    log.watching().entries((it) => seen.push(it.version));

    const socket = await script.asked();
    socket.answer('"mark":"m","status":"in_doubt","reason":"cannot read it"');

    assert.deepEqual(seen, []);
    socket.answer('"mark":"n","status":"confirmed","result":[],"version":2');
    assert.deepEqual(seen, [2]);
  });

  test("a watch asks for its rate", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(SingleLog, "k");
    log.watching({ everyMs: 1499.5 }).entries(() => {});

    assert.equal(JSON.parse((await script.asked()).requests[0]!).everyMs, 1500);
  });

  test("a new socket is told the version that the last one showed", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(MultiLog, "k").withView("confirmed");
    const leastOfNextQuery = async (answeredAt: number) => {
      const entries = log.entries();
      const socket = await script.asked();
      socket.answer(`"status":"confirmed","result":[],"version":${answeredAt}`);
      socket.emit("close");
      await entries;
      return JSON.parse(socket.requests[0]!).minVersion;
    };

    // Even the first says 0, which a node refuses if the method has become an update.
    assert.equal(await leastOfNextQuery(7), 0);
    // Only an actor that was restored answers with less.
    assert.equal(await leastOfNextQuery(3), 7);
    assert.equal(await leastOfNextQuery(3), 3);
  });

  test("and the version that a task told", async (t) => {
    type Methods = { updates: {}; queries: { gold(): number }; tasks: { trade(): number } };
    const Guild: ActorType<"multi", Methods> = {
      name: "Guild",
      instances: "multi",
      names: { updates: [], queries: ["gold"], tasks: ["trade"] },
    };
    const script = new Script(t);
    const guild = script.client.actor(Guild, "k");
    const traded = guild.trade();
    const first = await script.asked();
    first.answer('"status":"confirmed","result":1,"version":7');
    first.emit("close");
    await traded;

    const gold = guild.withView("confirmed").gold();
    const next = await script.asked();
    next.answer('"status":"confirmed","result":1,"version":7');
    await gold;

    assert.equal(JSON.parse(next.requests[0]!).minVersion, 7);
  });

  test("and what tasks have seen of other actors, however they ended", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(SingleLog, "k");
    const ends = ['"status":"confirmed","result":1,"version":1,"seen":"a"', '"status":"rejected","reason":"no","seen":"b"'];
    for (const end of ends) {
      const ended = log.append("x").catch(() => 0);
      const socket = await script.asked();
      socket.answer(end);
      socket.emit("close");
      await ended;
    }

    const entries = log.entries();
    const next = await script.asked();
    next.answer('"status":"confirmed","result":[],"version":1');
    await entries;

    assert.equal(next.seen, "a,b");
  });

  test("a value that takes longer to arrive than silence is borne does arrive", async (t) => {
    const script = new Script(t, { silenceMs: 20 });
    let arrived = false;
    script.client
      .actor(SingleLog, "k")
      .watching()
      .entries(() => (arrived = true));

    for (let tries = 0; tries < 10 && !arrived; tries++) {
      const socket = await script.asked();
      await sleep(100);
      socket.answer(`"mark":"m",${CONFIRMED}`);
    }

    assert.ok(arrived);
  });

  test("a value that JSON would change is sent exactly, or not at all", async (t) => {
    const script = new Script(t, { timeoutMs: 5000 });
    const log = script.client.actor(SingleLog, "k");
    for (const value of [NaN, [-Infinity], new Date(NaN), new Map([[1, 2]]), { a: new Set() }]) {
      await assert.rejects(log.append(value as never), Invalid);
    }

    log.append([2 ** 60, 0.1, -0, 0] as never).catch(() => {});

    assert.match((await script.asked()).requests[0]!, /\[1152921504606846976,0\.1,-0\.0,0\]/);
  });

  test("a result with millions of escapes arrives", async (t) => {
    const script = new Script(t);
    const result = { 7: '"'.repeat(6_000_000) + "\\", 8: "1234567890123456789" };
    const entries = script.client.actor(SingleLog, "k").entries();

    (await script.asked()).answer(`"status":"confirmed","result":${JSON.stringify(result)}`);

    assert.ok(JSON.stringify(await entries) === JSON.stringify(result));
  });

  test("a result keeps its order, and the numbers that JSON lacks", async (t) => {
    const script = new Script(t);
    const log = script.client.actor(SingleLog, "k");
    const ranking = '{"ana":1,"__proto__":2,"1337":{"9":"NaN","2":"\\"7\\":"}}';
    const entries = log.entries();
    (await script.asked()).answer(
      `"status":"confirmed","result":[${ranking},{"1":1,"2":2},"\\u004EaN","\\u002DInfinity"]`,
    );

    const [ordered, plain, ...numbers] = await entries;
    log.append(ordered!).catch(() => {});

    assert.ok((await script.asked(2)).requests[1]!.includes(ranking));
    assert.deepEqual(structuredClone(plain), { 1: 1, 2: 2 });
    assert.deepEqual(numbers, [NaN, -Infinity]);
  });
});
