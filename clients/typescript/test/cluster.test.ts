import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import type { Page } from "playwright-core";
import { InDoubt, Invalid, type Options, type Reading, Refused, Rejected, Tern } from "tern-client";
import { WebSocket } from "ws";
import { Festival, Lobby, Match, MultiLog, Player, SingleLog } from "../game/actors.js";
import { serve } from "../game/serve.js";
import { launchChromium, openPage, screenshot } from "./support/chromium.js";
import { Cluster, eventually } from "./support/cluster.js";

const WEST = 0;
const EAST = 1;

describe("on two regions of three nodes", () => {
  let cluster: Cluster;
  before(async () => void (cluster = await Cluster.up(2, 3, "--allow-origin", "http://127.0.0.1:*")));
  after(() => cluster?.down());

  const nodesOf = (region: number) => cluster.region(region).nodes.map((node) => node.http);
  const cut = () => cluster.fault("cut", cluster.region(WEST).name, cluster.region(EAST).name);

  function connect(t: TestContext, region: number, options: Partial<Options> = {}): Tern {
    const client = new Tern({ nodes: nodesOf(region), WebSocket, timeoutMs: 60_000, ...options });
    t.after(() => client.close());
    return client;
  }

  test("calls are typed, and fail in the ways that they do in Java", async (t) => {
    const client = connect(t, WEST);
    const ana = client.actor(Player, "ana");

    assert.deepEqual(await ana.withVersion().buy("WICK"), { result: 90, version: 1 });
    assert.deepEqual((await ana.profile()).items, { WICK: 1 });
    await assert.rejects(ana.spend(1000), new Rejected("not enough gold"));
    await assert.rejects(ana.ifVersion(0).spend(1), Rejected);
    // @ts-expect-error: the shop sells no such item.
    await assert.rejects(ana.buy("SWORD"), Invalid);
    // @ts-expect-error: only a multi-instance actor answers tentatively.
    void ana.tentatively;
    assert.equal(await ana.withIdempotencyKey("once").spend(10), 80);
    assert.equal(await ana.withIdempotencyKey("once").spend(10), 80);
    assert.equal(await ana.earn(2n ** 60n + 1n), 2n ** 60n + 81n);
    await assert.rejects(client.actor(SingleLog, "big").append("x".repeat(70_000)), Invalid);

    const match = client.actor(Match, await client.mintKey());
    await match.enter("bo");
    assert.deepEqual(await match.payOut(), [{ player: "bo", points: 0 }]);
  });

  test("a call that reaches no node is refused", async (t) => {
    const client = connect(t, WEST, { nodes: ["http://127.0.0.1:1"], timeoutMs: 200 });
    await assert.rejects(client.actor(Player, "ana").spend(1), Refused);
  });

  test("a call whose answer is lost is applied once", async (t) => {
    let losses = 0;
    class Unlucky extends WebSocket {
      override emit(event: string, ...args: unknown[]): boolean {
        if (event !== "message" || !String(args[0]).includes("confirmed") || losses === 3) {
          return super.emit(event, ...args);
        }
        losses++;
        this.terminate();
        return true;
      }
    }
    const log = connect(t, WEST, { WebSocket: Unlucky }).actor(SingleLog, "unlucky");

    assert.equal(await log.append("a"), 1);
    assert.equal(losses, 3);
    assert.deepEqual(await log.entries(), ["a"]);
  });

  /** A client of one node in each region, whose first socket breaks at a tentative answer. */
  function straddling(t: TestContext, deliversIt: boolean): Tern {
    let broken = false;
    class Breaking extends WebSocket {
      override emit(event: string, ...args: unknown[]): boolean {
        if (broken || event !== "message" || !String(args[0]).includes('"tentative"')) {
          return super.emit(event, ...args);
        }
        broken = true;
        if (deliversIt) super.emit(event, ...args);
        this.removeAllListeners("message").terminate();
        return true;
      }
    }
    return connect(t, WEST, { nodes: [nodesOf(WEST)[0]!, nodesOf(EAST)[0]!], WebSocket: Breaking });
  }

  test("an update whose answer is lost is applied once, with another region in reach", async (t) => {
    const log = straddling(t, false).actor(MultiLog, "twice");

    await log.append("gift").catch(async (failure) => {
      assert.ok(failure instanceof InDoubt);
      await log.withIdempotencyKey(failure.idempotencyKey!).append("gift");
    });

    assert.deepEqual(await log.withView("latest").entries(), ["gift"]);
  });

  test("a tentative update is followed to its verdict, with another region in reach", async (t) => {
    const entry = await straddling(t, true).actor(MultiLog, "followed").tentatively().append("gift");

    assert.equal((await entry.verdict).result, 1);
  });

  test("a call sends its arguments as they were when it was made", async (t) => {
    const log = connect(t, WEST).actor(SingleLog, "reused");
    // The sample has no method that takes a record. This stands for any object that is used again.
    const position = { x: 1, toJSON: () => `x=${position.x}` };

    const first = log.append(position as never);
    position.x = 2;
    await Promise.all([first, log.append(position as never)]);

    assert.deepEqual((await log.entries()).sort(), ["x=1", "x=2"]);
  });

  test("a receipt's verdict is pushed after a partition, also to a new client", async (t) => {
    const west = connect(t, WEST).actor(Lobby, "finals");
    const east = connect(t, EAST).actor(Lobby, "finals");
    await west.takeSeat("first", 1);
    const seen: Reading<{ [seat: string]: string }>[] = [];
    east.watching().seats((reading) => seen.push(reading));
    await eventually("the first seat", () => seen.at(-1)?.result[1] === "first");

    await cut();
    t.after(() => cluster.fault("heal"));
    await west.takeSeat("ana", 7);
    const taken = await east.tentatively().takeSeat("bo", 7);
    await eventually("the tentative seat", () => seen.at(-1)?.result[7] === "bo");
    assert.equal(seen.at(-1)?.tentative, true);
    const elsewhere = connect(t, EAST, { nodes: nodesOf(EAST).reverse() }).verdict(taken.receipt!);

    await Promise.all([
      assert.rejects(taken.verdict, new Rejected("seat 7 is taken by ana")),
      assert.rejects(elsewhere, new Rejected("seat 7 is taken by ana")),
      cluster.fault("heal"),
    ]);
    // In between, the view may show Ana's seat while Bo's doomed update is still pending.
    await eventually("the confirmed view", () => seen.at(-1)?.tentative === false);
    assert.deepEqual(seen.at(-1)?.result, { 1: "first", 7: "ana" });
  });

  test("hundreds of sockets all come to the latest value", async (t) => {
    const latest = Array.from({ length: 300 }, () => 0);
    latest.forEach((_, i) =>
      connect(t, i % 2, { silenceMs: 30_000 })
        .actor(Festival, "crowd")
        .watching()
        .scores(({ result }) => (latest[i] = result["ana"] ?? 0)),
    );
    const festival = connect(t, WEST).actor(Festival, "crowd");
    for (let i = 0; i < 50; i++) await festival.tentatively().catchLantern("ana");

    await eventually("every watcher", () => latest.every((score) => score === 50));
  });

  test("each node describes its actors in OpenAPI", async () => {
    const served = await (await fetch(`${nodesOf(EAST)[2]}/v1/openapi.json`)).text();
    const description = JSON.parse(served);

    const buy = description.paths["/v1/actors/Player/{key}/buy"].post;
    assert.deepEqual(buy.requestBody.content["application/json"].schema.prefixItems, [
      { type: "string", enum: ["OIL", "WICK", "LANTERN"], title: "item" },
    ]);
    for (const [, target] of served.matchAll(/"\$ref" ?: "#\/([^"]+)"/g)) {
      assert.ok(target!.split("/").reduce((node, step) => node?.[step], description), target);
    }
  });

  test("in Chromium, players see their own score at once and each other's later", async (t) => {
    const site = await serve(cluster.dir, 0);
    t.after(() => site.close());
    const browser = await launchChromium();
    t.after(() => browser.close());
    const ana = await openPage(browser, `${site.url}/play.html?player=Ana&region=${WEST}`);
    // A lantern never holds still, so it is caught with the keyboard.
    const catchOne = (page: Page) => page.locator(".lantern:enabled").last().press("Enter");
    const shows = (page: Page, ...rows: string[]) =>
      eventually(`the scores ${rows}`, async () => {
        const texts = await page.locator("#scores li").allInnerTexts();
        return String(texts.map((text) => text.replace(/\s+/g, " "))) === String(rows);
      });

    // Ana comes first, so the festival's sequencer is in her region.
    await catchOne(ana);
    await shows(ana, "Ana 1");
    const bo = await openPage(browser, `${site.url}/play.html?player=Bo&region=${EAST}`);
    await shows(bo, "Ana 1");

    // With the link cut, "at once" needs no stopwatch: it is all that can happen.
    await cut();
    t.after(() => cluster.fault("heal"));
    await catchOne(ana);
    await catchOne(ana);
    await catchOne(bo);
    await catchOne(bo);
    await shows(ana, "Ana 3");
    await shows(bo, "Bo 2 on the way 2", "Ana 1");
    await bo.locator("#stale").waitFor();
    await screenshot(bo, "lanternfall-cut-off");

    await cluster.fault("heal");
    await shows(ana, "Ana 3", "Bo 2");
    await shows(bo, "Ana 3", "Bo 2");
    await bo.locator("#stale").waitFor({ state: "hidden" });
    assert.deepEqual([...ana.errors, ...bo.errors], []);
  });

  test("in Chromium, a region may be named, and a wide name leaves room for its score on a phone", async (t) => {
    const [site, browser] = await Promise.all([serve(cluster.dir, 0), launchChromium()]);
    t.after(() => Promise.all([site.close(), browser.close()]));
    const region = cluster.region(EAST).name;
    const page = await openPage(browser, `${site.url}/play.html?festival=wide&player=${"W".repeat(24)}&region=${region}`);
    await page.setViewportSize({ width: 360, height: 740 });

    await page.locator(".lantern:enabled").last().press("Enter");

    await page.waitForFunction(() => (document.querySelector(".score")?.getBoundingClientRect().right ?? 999) <= 360);
    assert.deepEqual(page.errors, []);
  });

  test("in Chromium, a catch whose answer is lost is tried until it is known to have counted", async (t) => {
    const site = await serve(cluster.dir, 0);
    t.after(() => site.close());
    const browser = await launchChromium();
    t.after(() => browser.close());
    const page = await browser.newPage();
    let deaf = false;
    await page.routeWebSocket(/./, (socket) => {
      socket.connectToServer().onMessage((message) => deaf || socket.send(message));
    });
    await page.goto(`${site.url}/play.html?festival=doubt&region=${cluster.region(WEST).name}`);
    await page.locator("#link.up").waitFor();
    const festival = connect(t, WEST).actor(Festival, "doubt").withView("latest");

    deaf = true;
    await page.locator(".lantern:enabled").last().press("Enter");
    await eventually("the catch to count", async () => (await festival.scores())["Ana"] === 1);
    await page.locator("#link:not(.up)").waitFor({ timeout: 60_000 });
    // Longer than a client tries by default.
    await page.waitForTimeout(11_000);
    assert.equal(await page.locator("#hint").innerText(), "Still trying to land a catch…");

    deaf = false;
    await page.getByText("Click a lantern").waitFor({ timeout: 60_000 });
    await page.locator("#scores .score", { hasText: "1" }).waitFor();
    assert.deepEqual({ ...(await festival.scores()) }, { Ana: 1 });
  });

  /** The game, before a node that answers a call as it is told, and whose region has one catch of the player's on the way. */
  async function playCutOff(t: TestContext, player: string, answer?: object): Promise<Page> {
    const [site, browser] = await Promise.all([serve(cluster.dir, 0), launchChromium()]);
    t.after(() => Promise.all([site.close(), browser.close()]));
    const page = await browser.newPage();
    // The node is played in the page, since a route would fail if it were busy as the browser closes.
    await page.addInitScript(({ name, toCatch }) => {
      class Node extends EventTarget {
        constructor() {
          super();
          setTimeout(() => this.dispatchEvent(new Event(name === "unwelcome" ? "close" : "open")));
        }

        send(text: string): void {
          const { id, op, view, method } = JSON.parse(text);
          const say = (fields: object) =>
            setTimeout(() => this.dispatchEvent(new MessageEvent("message", { data: JSON.stringify({ id, ...fields }) })));
          if (op === "hello" || op === "ping") say({ status: "ok", region: "west", regionId: 1 });
          else if (op === "watch" && view) say({ status: "confirmed", mark: "m", result: {} });
          else if (op === "watch") say({ status: "tentative", mark: "m", result: { [name]: 1 } });
          else if (method === "catchLantern" && toCatch) say(toCatch);
        }

        close(): void {}
      }
      Reflect.set(globalThis, "WebSocket", Node);
    }, { name: player, toCatch: answer });
    await page.goto(`${site.url}/play.html?player=${player}`);
    return page;
  }

  test("in Chromium, a player is warned against leaving as soon as a catch is unanswered", async (t) => {
    const page = await playCutOff(t, "Ana");
    await page.locator("#link.up").waitFor();

    const mayLeave = await page.evaluate(() => {
      document.querySelector<HTMLElement>(".lantern")!.click();
      return dispatchEvent(new Event("beforeunload", { cancelable: true }));
    });

    assert.equal(mayLeave, false);
  });

  test("in Chromium, a player of any name sees what is on the way, and why a catch will not count", async (t) => {
    const page = await playCutOff(t, "constructor", { status: "tentative", receipt: "r", objection: "the festival is full" });
    await page.getByText("1 on the way").waitFor();

    await page.locator(".lantern:enabled").last().press("Enter");

    await page.locator("#hint", { hasText: "the festival is full" }).waitFor();
  });

  test("in Chromium, a page that no node lets in names its origin", async (t) => {
    const page = await playCutOff(t, "unwelcome");

    await page.locator("#link", { hasText: new URL(page.url()).origin }).waitFor();
  });

  test("calls and watches carry on when the client's node is killed", async (t) => {
    const visited = new Set<string>();
    const west = connect(t, WEST, { onConnection: (it) => it && visited.add(it.node) });
    const east = connect(t, EAST);
    // Enough actors that the node's own shards hold some.
    const logs = Array.from({ length: 16 }, (_, i) => {
      const of = (client: Tern) =>
        i % 2 ? client.actor(MultiLog, `log-${i}`) : client.actor(SingleLog, `log-${i}`);
      return { writer: of(west), watchers: [of(west), of(east)], seen: [[], []] as string[][][] };
    });
    await Promise.all(logs.map((log) => log.writer.append("0")));
    for (const { watchers, seen } of logs) {
      watchers.forEach((log, i) =>
        log.watching().entries(({ result, version }) => seen[i]!.push(result.slice(0, version))),
      );
    }
    const entries = Array.from({ length: 30 }, (_, i) => String(i));

    for (const entry of entries.slice(1)) {
      const appended = logs.map((log) => appendSurely(log.writer, entry));
      if (entry === "10") process.kill(cluster.region(WEST).nodes[0]!.pid, "SIGKILL");
      await Promise.all(appended);
    }

    const histories = logs.flatMap((log) => log.seen);
    await eventually("the last entry", () => histories.every((it) => it.at(-1)?.length === 30));
    assert.equal(visited.size, 2);
    for (const history of histories) {
      history.forEach((shown, i) => {
        assert.deepEqual(shown, entries.slice(0, shown.length));
        assert.ok(shown.length >= (history[i - 1]?.length ?? 0), "a watch went backwards");
      });
    }
  });
});

/** An update that was lost with its host is known not to be applied, and so is made anew. */
async function appendSurely(log: { append(entry: string): Promise<number> }, entry: string) {
  try {
    await log.append(entry);
  } catch (failure) {
    if (!(failure instanceof Rejected && failure.lost)) throw failure;
    await appendSurely(log, entry);
  }
}
