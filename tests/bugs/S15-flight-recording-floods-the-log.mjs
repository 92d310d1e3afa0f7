#!/usr/bin/env node
// S15. A flight recording samples threads with SIGUSR2, which JRaft has taken over.
import { execFileSync } from "node:child_process";
import fs from "node:fs";
import * as t from "./builds/lib.mjs";

await t.main(async () => {
  const { dir, nodes: [node] } = t.up("cluster", "--regions", 1, "--nodes", 1);
  execFileSync(t.jdk("jcmd"), [String(node.pid), "JFR.start", "settings=profile"]);
  for (const end = Date.now() + 20_000; Date.now() < end; ) await t.call(node, "Player/ana/earn", [1]);

  const dumps = fs.readdirSync(dir, { recursive: true }).filter((it) => /(describe|metrics)\.log/.test(it));
  console.log(`JRaft left ${dumps.length} files in the cluster's folder.`);
  return dumps.length > 0;
});
