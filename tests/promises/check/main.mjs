// The entry point. README.md says how to use it.

import { fork } from "node:child_process";
import { once } from "node:events";
import fs from "node:fs";
import os from "node:os";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { judge } from "./judge/judge.mjs";
import { OUTAGE_HEADINGS } from "./judge/outages.mjs";
import { buildActors } from "./record/cluster.mjs";
import { SCENARIOS } from "./record/scenarios.mjs";
import { inParallel } from "./record/tools.mjs";
import { recordScenario } from "./record/play.mjs";
import { WIDER_SCENARIOS } from "./record/wider/scenarios.mjs";
import { report } from "./report.mjs";
import { selfTest } from "./self-test.mjs";

const NAMES = Object.keys({ ...SCENARIOS, ...WIDER_SCENARIOS });

const USAGE = `Usage:
  ./tern promises [--out FOLDER] [SCENARIO...]   record and judge; the scenarios are ${NAMES.join(", ")}
  ./tern promises --judge FOLDER [SCENARIO...]   judge the records of an earlier run again
  ./tern promises --self-test                    see that the judge finds each flaw in a doctored record
--jobs N records so many scenarios side by side.
BASE_PORT (7101) is the first of 100 ports for each job. LOAD (1) multiplies the rate of calls.
Exits with 0 if all held, 1 if a promise is broken, and 2 if the check could not be made.`;

const cleanUps = new Set();

async function main(args) {
  const option = (name) => (args.includes(name) ? args.splice(args.indexOf(name), 2)[1] : undefined);
  const [out, again, jobs = 1, order] = ["--out", "--judge", "--jobs", "--record"].map(option);
  if (order) return recordHere(JSON.parse(order));
  if (args[0] === "--self-test") return selfTest(console.log) ? 0 : 2;
  if (args.some((name) => !NAMES.includes(name)) || !/^[1-9]\d*$/.test(jobs)) throw new Error(USAGE);
  if (!selfTest(() => {})) throw new Error("the judge fails its own test; see ./tern promises --self-test");

  const folder = path.resolve(again ?? out ?? fs.mkdtempSync(path.join(os.tmpdir(), "tern-promises-")));
  const recordOf = (name) => path.join(folder, name, "record.jsonl");
  const names = args.length > 0 ? args : NAMES.filter((name) => !again || fs.existsSync(recordOf(name)));
  if (names.length === 0) throw new Error(`${folder} holds no record`);
  const settings = again ? null : await prepare(folder, names);
  const judged = new Map();
  const notMade = [];
  const freePorts = Array.from({ length: Number(jobs) }, (_, i) => Number(process.env.BASE_PORT ?? 7101) + 100 * i);
  await inParallel(names, Number(jobs), async (name) => {
    const basePort = freePorts.shift();
    try {
      if (!again) await recordApart({ ...settings, name, folder: path.join(folder, name), basePort });
      const events = fs.readFileSync(recordOf(name), "utf8").trim().split("\n").map((line) => JSON.parse(line));
      judged.set(name, judge(events));
      console.log(`${name}: ${judged.get(name).facts}`);
    } catch (error) {
      notMade.push(name);
      console.log(`${name}: could not be checked: ${error.stack}`);
    }
    freePorts.push(basePort);
  });

  const { table, details, brokenIds } = report(judged);
  fs.writeFileSync(path.join(folder, "report.txt"), `${table}\n\n${details}\n`);
  console.log(`\n${table}\n\nMore examples, grouped by cause, are in ${path.join(folder, "report.txt")}`);
  const outages = [...judged.values()].flatMap((it) => it.outages);
  if (outages.length > 0) {
    console.log("\nThe seconds in which a call in virginia failed:\n");
    for (const row of [OUTAGE_HEADINGS, OUTAGE_HEADINGS.map(() => "---"), ...outages]) console.log(`| ${row.join(" | ")} |`);
  }
  if (notMade.length > 0) console.log(`NOT CHECKED: ${notMade.join(" ")}`);
  console.log(brokenIds.length > 0 ? `BROKEN: ${brokenIds.join(" ")}` : "No promise was seen broken.");
  return brokenIds.length > 0 ? 1 : notMade.length > 0 ? 2 : 0;
}

async function prepare(folder, names) {
  console.log(`Records go to ${folder}`);
  return {
    scale: Number(process.env.LOAD ?? 1),
    build: await buildActors(path.join(folder, "first-build")),
    secondBuild: names.includes("upgrade") ? await buildActors(path.join(folder, "second-build"), { second: true }) : undefined,
    widerBuild: names.some((name) => name in WIDER_SCENARIOS) ? await buildActors(path.join(folder, "wider-build"), { wider: true }) : undefined,
  };
}

/** Each scenario has a process of its own, so that neither another's load nor the judge stalls its recorder. */
async function recordApart(order) {
  if (leaving) throw new Error("the check was stopped");
  const child = fork(fileURLToPath(import.meta.url), ["--record", JSON.stringify(order)]);
  const exited = once(child, "exit");
  const stop = () => child.kill() && exited;
  cleanUps.add(stop);
  const [code] = await exited;
  cleanUps.delete(stop);
  if (code !== 0) throw new Error("its recorder failed, or was stopped");
}

async function recordHere({ name, folder, ...settings }) {
  await recordScenario(name, folder, { ...settings, cleanUps });
  return 0;
}

let leaving = false;
async function leave(code, why) {
  if (leaving) return;
  leaving = true;
  if (why) console.error(why);
  await Promise.allSettled([...cleanUps].map((cleanUp) => cleanUp()));
  process.stdout.write("", () => process.exit(code));
}

for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => leave(2, "Stopping the cluster."));
process.on("uncaughtException", (error) => leave(2, error.stack));
main(process.argv.slice(2)).then(leave, (error) => leave(2, error.message));
