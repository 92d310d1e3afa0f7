#!/usr/bin/env node
// K8. One region's PostgreSQL schema is put back to an earlier moment, after an actor has moved away from that region.
import { execFileSync } from "node:child_process";
import * as t from "./builds/lib.mjs";

await t.main(async () => {
  const url = t.postgres(t.basePort + 110).replace(/^jdbc:/, "");
  const { dir, nodes } = t.up("cluster", "--regions", 2, "--nodes", 1, "--postgres", `jdbc:${url}`);
  const [virginia, oregon] = nodes;
  await t.settle(virginia, "SingleLog/purse/append", ["before-the-dump"]);
  const dump = execFileSync("pg_dump", ["--clean", "--schema=tern_virginia", url], { maxBuffer: 1 << 28 });
  await t.settle(oregon, "SingleLog/purse/append?move=here", ["moved-to-oregon"]);

  t.tern("fault", "--dir", dir, "kill", virginia.name);
  execFileSync("psql", ["--quiet", url], { input: dump });
  t.tryTern("fault", "--dir", dir, "start", virginia.name);
  await t.sleep(20_000);

  const read = await t.call(virginia, "SingleLog/purse/entries");
  console.log(`virginia reads ${read.text?.trim()}`);
  return read.status === "confirmed" && !read.result.includes("moved-to-oregon");
});
