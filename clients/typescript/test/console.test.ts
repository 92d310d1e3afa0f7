import assert from "node:assert/strict";
import { test } from "node:test";
import { launchChromium, openPage, screenshot } from "./support/chromium.js";
import { Cluster } from "./support/cluster.js";

test("the console shows the node that serves it", async (t) => {
  const cluster = await Cluster.up(1, 1);
  t.after(() => cluster.down());
  const browser = await launchChromium();
  t.after(() => browser.close());
  const node = cluster.region(0).nodes[0]!;

  const page = await openPage(browser, node.http);

  await page.getByText(node.name).first().waitFor();
  await screenshot(page, "console");
  assert.deepEqual(page.errors, []);
});
