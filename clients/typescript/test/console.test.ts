import assert from "node:assert/strict";
import { after, before, describe, test, type TestContext } from "node:test";
import type { Browser, Page } from "playwright-core";
import { launchChromium, screenshot } from "./support/chromium.js";
import { Cluster, eventually, tern } from "./support/cluster.js";

const HOSTILE_KEY = `<img src=x onerror="document.body.remove()">/&`;

describe("the console, on three regions under TLS and tokens", () => {
  let cluster: Cluster;
  let browser: Browser;
  let tokens: { admin: string; observer: string; service: string; player: string };

  before(async () => {
    [cluster, browser] = await Promise.all([Cluster.up(3, 1, "--secure"), launchChromium()]);
    const token = async (...words: string[]) => (await tern("token", "--dir", cluster.dir, ...words)).trim();
    const [admin, observer, service, player] = await Promise.all([
      token("ada", "--role", "admin"),
      token("olga", "--role", "observer"),
      token("game", "--role", "service"),
      token("ana"),
    ]);
    tokens = { admin, observer, service, player };
  });
  after(() => Promise.all([browser?.close(), cluster?.down()]));

  const urlOf = (region: number) => cluster.region(region).nodes[0]!.http;

  /** A page that answers the browser's prompt with a token. */
  async function pageWith(t: TestContext, token: string): Promise<Page> {
    const page = await browser.newPage({
      viewport: { width: 1200, height: 800 },
      ignoreHTTPSErrors: true,
      httpCredentials: { username: "", password: token },
    });
    page.setDefaultTimeout(60_000);
    t.after(() => page.close());
    return page;
  }

  /** Opens the console. The test fails if it throws, breaks its policy or asks another host. */
  async function open(t: TestContext, region: number, token = tokens.observer): Promise<Page> {
    const page = await pageWith(t, token);
    const faults: string[] = [];
    page.on("pageerror", (error) => faults.push(error.message));
    page.on("console", (line) => line.text().includes("Security Policy") && faults.push(line.text()));
    page.on("request", (asked) => asked.url().startsWith(urlOf(region)) || faults.push(asked.url()));
    t.after(() => assert.deepEqual(faults, []));
    await page.goto(urlOf(region));
    return page;
  }

  async function call(page: Page, region: number, path: string, data: unknown[], name = ""): Promise<boolean> {
    const headers = { Authorization: `Bearer ${tokens.service}`, ...(name && { "Idempotency-Key": name }) };
    return (await page.request.post(`${urlOf(region)}/v1/actors/${path}`, { headers, data })).ok();
  }

  const verdict = (page: Page, words: string) => page.getByRole("status").getByText(words).waitFor();

  const fact = (page: Page, name: string, value: string) =>
    page.locator("#actor dl div", { hasText: name }).getByText(value, { exact: true }).waitFor();

  test("a player's token opens nothing", async (t) => {
    const page = await pageWith(t, tokens.player);

    for (const path of ["/", "/console/main.js", "/v1/cluster", "/v1/inspect/Player/ana", "/v1/admin/actors/Player"]) {
      const headers = { Authorization: `Bearer ${tokens.player}` };
      assert.equal((await page.request.get(urlOf(0) + path, { headers })).status(), 403, path);
    }
  });

  test("it shows every region, and a hot actor whose key is markup as mere text", async (t) => {
    const page = await open(t, 0);
    await verdict(page, "All is well: 3 nodes in 3 regions");
    await eventually("every link to be measured", async () => (await page.locator(".link.whole").count()) === 3);

    const actor = `Player/${encodeURIComponent(HOSTILE_KEY)}`;
    await eventually("an update", () => call(page, 1, `${actor}/earn`, [1], "once"));
    const hot = page.locator("#hottest button", { hasText: HOSTILE_KEY });
    let calling = true;
    const calls = eventually("the actor to be seen", async () => (await call(page, 1, `${actor}/gold`, []), !calling));
    await hot.click();
    await page.locator("[data-field=callsPerSecond] output", { hasText: /^[1-9]/ }).waitFor();
    await page.locator("[data-field=p99Ms] output", { hasText: /\d/ }).waitFor();
    calling = false;
    await calls;

    await fact(page, "Owner", cluster.region(1).name);
    await fact(page, "Version", "1");
    assert.equal(await page.locator("img").count(), 0);
    const node = page.getByRole("button", { name: cluster.region(2).nodes[0]!.name });
    await node.click();
    await page.locator("#node-detail tr", { hasText: "shards-0" }).getByText("leading").waitFor();
    await screenshot(page, "console");

    await page.locator("#actor h3", { hasText: `Player/${HOSTILE_KEY}` }).waitFor();
    assert.equal(await page.locator("#actor").getByText("deleted").count(), 0);
    await eventually("a deletion", () => call(page, 1, `${actor}/closeAccount`, [], "close"));
    await fact(page, "State", "deleted");
    assert.ok(await node.evaluate((it) => it === document.activeElement), "a refresh keeps the focus");
  });

  async function lookUp(page: Page, type: string, key: string): Promise<void> {
    await page.getByLabel("Actor type").selectOption(type);
    await page.getByLabel("Key").fill(key);
    await page.getByRole("button", { name: "Look up" }).click();
  }

  test("an admin sees a state as text with all its digits, even on a phone, and an observer does not", async (t) => {
    const [page, observing] = await Promise.all([open(t, 0, tokens.admin), open(t, 0)]);
    await page.setViewportSize({ width: 360, height: 740 });
    await eventually("an entry", () => call(page, 1, "SingleLog/said/append", [HOSTILE_KEY + "W".repeat(300)], "once"));
    await eventually("a fortune", () => call(page, 1, "Player/rich/earn", [Number.MAX_SAFE_INTEGER], "once"));

    await lookUp(page, "SingleLog", "said");
    await page.locator("#state", { hasText: "<img src=x" }).waitFor();
    await fact(page, "Version", "1");
    assert.equal(await page.locator("img").count(), 0);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
    await screenshot(page, "console-phone");
    await lookUp(page, "Player", "rich");
    await page.locator("#state", { hasText: '"gold": 9007199254741091' }).waitFor();
    await lookUp(page, "Player", "..");
    await page.locator("#state", { hasText: "there is no such actor" }).waitFor();
    await page.locator("#actor h3", { hasText: "Player/.." }).waitFor();

    await lookUp(observing, "Player", "rich");
    await observing.locator("#state", { hasText: "Only a token with the role admin" }).waitFor();
  });

  test("one actor's state never stands under another's name", async (t) => {
    const page = await open(t, 0, tokens.admin);
    await eventually("an entry", () => call(page, 0, "SingleLog/second/append", ["of the second"], "once"));
    await lookUp(page, "SingleLog", "first");
    await fact(page, "Owner", "none yet");
    await page.route("**/v1/inspect/**", () => {});

    await lookUp(page, "SingleLog", "second");

    await page.locator("#state", { hasText: "of the second" }).waitFor();
    assert.doesNotMatch(await page.locator("#actor").innerText(), /first|none yet/);
  });

  test("a state follows its actor, and says when it was read", async (t) => {
    const page = await open(t, 0, tokens.admin);
    await lookUp(page, "SingleLog", "late");
    await page.locator("#state", { hasText: "there is no such actor" }).waitFor();

    for (const entry of ["born", "grown"]) {
      await eventually("an entry", () => call(page, 0, "SingleLog/late/append", [entry], entry));
      await page.locator("#state", { hasText: entry }).waitFor();
    }
    await page.locator("#state-time", { hasText: /^Read at \d/ }).waitFor();
  });

  test("a map whose keys look like numbers keeps its order", async (t) => {
    const page = await open(t, 0, tokens.admin);
    for (const name of ["9", "10"]) await eventually("a catch", () => call(page, 0, "Festival/digits/catchLantern", [name], name));

    await lookUp(page, "Festival", "digits");

    await page.locator("#state", { hasText: /"10": 1,\s+"9": 1/ }).waitFor();
  });

  /** Has the page given the real report, with its own region's part changed. */
  async function alterReport(page: Page, change: (report: Record<string, object[]>) => void): Promise<void> {
    await page.route("**/v1/cluster*", async (route) => {
      const json = await (await route.fetch({ headers: { Authorization: `Bearer ${tokens.observer}` } })).json();
      change(json.regions.find((region: { name: string }) => region.name === json.region).report);
      await route.fulfill({ json });
    });
  }

  test("keys that look alike are told apart, and each is looked up as it is", async (t) => {
    const page = await open(t, 0);
    const keys = ["a b", "a  b", "a b ", "a\u00a0b", "a\nb", '"a b"', `${"long".repeat(30)}1`];
    await alterReport(page, (report) => {
      report["hottest"] = keys.map((key) => ({ type: "Player", key, node: "n", callsPerSecond: 5 }));
    });
    const buttons = page.locator("#hottest button");
    await buttons.filter({ hasText: "long1" }).waitFor();
    assert.equal(new Set((await buttons.allInnerTexts()).map((it) => it.replace(/\s/g, " ").trim())).size, keys.length);
    assert.ok(await buttons.evaluateAll((all) => all.every((it) => it.scrollWidth <= it.clientWidth)));

    await buttons.nth(4).click();
    const asked = page.waitForRequest("**/v1/admin/actors/**");
    await page.getByRole("button", { name: "Look up" }).click();

    assert.equal(new URL((await asked).url()).searchParams.get("key"), "a\nb");
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });

  test("a link that a third region relays is marked so", async (t) => {
    const page = await open(t, 0);

    await alterReport(page, (report) => {
      report["links"] = report["links"]!.map((link, at) => (at === 0 ? { ...link, through: "elsewhere" } : link));
    });

    await page.locator(".label.relayed", { hasText: "elsewhere" }).waitFor();
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });

  test("a press of the mouse that spans a refresh is a click", async (t) => {
    const page = await open(t, 0);
    await page.getByRole("button", { name: cluster.region(1).nodes[0]!.name }).hover();

    await page.mouse.down();
    for (const _ of [1, 2]) await page.waitForResponse("**/v1/cluster*");
    await page.mouse.up();

    await page.locator("#node-detail dl").waitFor();
  });

  test("a partition is plain from both sides, with the updates that wait behind it", async (t) => {
    const [first, second, far] = [0, 1, 2].map((index) => cluster.region(index).name) as [string, string, string];
    const [outside, inside] = await Promise.all([open(t, 0), open(t, 2)]);
    await eventually("a sequencer", () => call(outside, 0, "MultiLog/log/append", ["a"], "a"));
    await eventually("another", () => call(outside, 0, "MultiLog/unheard/append", ["a"], "a"));
    await eventually("a copy", () => call(inside, 2, "MultiLog/log/entries?view=latest", []));
    await eventually("its first push", () => call(inside, 2, "MultiLog/log/entries", []));

    await cluster.fault("cut", far, first);
    await cluster.fault("cut", far, second);
    for (const entry of ["b", "c"]) {
      await eventually("an update", () => call(inside, 2, "MultiLog/log/append?wait=tentative", [entry], entry));
    }

    await verdict(outside, `Partition: ${far} is cut off, or down`);
    await verdict(inside, `Partition: this region, ${far}, is cut off from all others`);
    for (const page of [outside, inside]) {
      assert.equal(await page.locator(".link.cut").count(), 2);
      assert.equal(await page.locator(".region.severed").getAttribute("data-region"), far);
    }
    await lookUp(inside, "MultiLog", "log");
    await fact(inside, "Pending updates", "2");
    await inside.locator("[data-field=backlog] output", { hasText: /^2$/ }).waitFor();
    await screenshot(inside, "console-cut-off");
    await lookUp(outside, "MultiLog", "log");
    await outside.locator("#actor dl div", { hasText: "Pending updates" }).getByText(`without ${far}`).waitFor();
    await outside.locator("[data-field=backlog]").getByText(`without ${far}`).waitFor();
    await inside.locator("#actor").getByText(/copy, (never )?up to/).waitFor();
    await eventually("a new copy", () => call(inside, 2, "MultiLog/unheard/append?wait=tentative", ["b"], "b"));
    await lookUp(inside, "MultiLog", "unheard");
    await inside.locator("#actor").getByText("copy, never up to date").waitFor();
    await lookUp(inside, "MultiLog", "log");

    await cluster.fault("heal");
    await verdict(inside, "All is well");
    await fact(inside, "Pending updates", "0");
    await fact(inside, "Version", "3");
  });

  test("among 200 nodes, the silent one is named and the page stays short", async (t) => {
    const page = await open(t, 0);
    await alterReport(page, (report) => {
      const [node] = report["nodes"]!;
      report["nodes"] = Array.from({ length: 200 }, (_, index) => ({
        ...node,
        name: `many-${index}`,
        state: index === 137 ? "SILENT" : "READY",
      }));
    });

    await page.locator(".node", { hasText: "many-137" }).getByText("silent").waitFor();
    assert.equal(await page.locator(".square").count(), 200);
    assert.ok((await page.locator("#fleet").boundingBox())!.height < 300);
    await screenshot(page, "console-large");
    await page.unrouteAll({ behavior: "ignoreErrors" });
  });

  test("it says so when its own node has died, and does not go on showing health", async (t) => {
    const page = await open(t, 1);
    await verdict(page, "All is well");

    process.kill(cluster.region(1).nodes[0]!.pid, "SIGKILL");

    await verdict(page, "This node does not answer");
  });
});
