// A local cluster, driven only by ./tern, cluster.json and signals.

import { spawn } from "node:child_process";
import fs from "node:fs";
import http from "node:http";
import https from "node:https";
import path from "node:path";
import { fileURLToPath } from "node:url";
import { Tokens } from "./tokens.mjs";
import { until } from "./tools.mjs";

export const TERN = fileURLToPath(new URL("../../../../tern", import.meta.url));
const ACTORS = fileURLToPath(new URL("../actors", import.meta.url));

/** Runs a program, and fails unless it exits with 0 in time. The error ends as the output does, and has all of that as its cause. */
export function execute(program, args, seconds = 150) {
  return new Promise((resolve, reject) => {
    const child = spawn(program, args.map(String), { stdio: ["ignore", "pipe", "pipe"] });
    const timer = setTimeout(() => child.kill("SIGKILL"), seconds * 1000);
    let output = "";
    child.stdout.on("data", (data) => (output += data));
    child.stderr.on("data", (data) => (output += data));
    child.on("error", reject);
    child.on("exit", (code) => {
      clearTimeout(timer);
      const how = code === null ? `took over ${seconds} s` : `exited with ${code}`;
      if (code === 0) resolve(output);
      else setTimeout(() => reject(new Error(`${program} ${args.join(" ")} ${how}: ${output.trim().slice(-1500)}`, { cause: output })), 100);
    });
  });
}

/** Builds the actors as a user would. The second build has one more field in Ledger and Board. The wider one has more methods. */
export async function buildActors(folder, { second = false, wider = false } = {}) {
  const project = path.join(folder, "probes");
  const sources = path.join(project, "src/main/java/probes");
  fs.rmSync(folder, { recursive: true, force: true });
  fs.mkdirSync(folder, { recursive: true });
  await execute(TERN, ["new", project], 900);
  fs.rmSync(path.join(project, "src"), { recursive: true });
  fs.mkdirSync(sources, { recursive: true });
  for (const name of fs.readdirSync(ACTORS).filter((it) => it.endsWith(".java"))) {
    const text = fs.readFileSync(path.join(ACTORS, name), "utf8");
    fs.writeFileSync(path.join(sources, name), second ? text.replaceAll("// second build: ", "") : text);
  }
  if (wider) widen(sources);
  await execute(TERN, ["types", "--app", project], 600);
  return path.join(project, "target/probes.jar");
}

/** Adds the classes of actors/wider, and puts each file of members into the classes that it is named for. */
function widen(sources) {
  for (const name of fs.readdirSync(path.join(ACTORS, "wider"))) {
    const text = fs.readFileSync(path.join(ACTORS, "wider", name), "utf8");
    if (name.endsWith(".java")) fs.writeFileSync(path.join(sources, name), text);
    for (const type of name.endsWith(".members") ? path.parse(name).name.split("+") : []) {
      const file = path.join(sources, `${type}.java`);
      fs.writeFileSync(file, fs.readFileSync(file, "utf8").replace(/}\s*$/, () => `\n${text}}\n`));
    }
  }
}

function threadsOf(pid) {
  try {
    return fs.readdirSync(`/proc/${pid}/task`).length;
  } catch {
    return 0;
  }
}

export class Cluster {
  /** The regions that take calls. A region that joins again under its name gets the label NAME#2. */
  regions = [];
  #heirs = new Map();
  #joins = new Map();
  #starting;

  constructor(dir) {
    this.dir = dir;
  }

  tern(command, ...args) {
    return execute(TERN, [command, "--dir", this.dir, ...args], command === "upgrade" ? 400 : 150);
  }

  async up(basePort, jar, regions, ...options) {
    this.#starting = this.tern("up", "--regions", regions, "--nodes", 3, "--loops", 2, "--heap-mib", 512, "--fault-shim",
      "--base-port", basePort, "--app", jar, ...options);
    await this.#starting;
    if (options.includes("--rules")) {
      this.ca = fs.readFileSync(path.join(this.dir, "security/ca.pem"));
      this.tokens = new Tokens(path.join(this.dir, "security/token-signing.key"));
    }
    for (const region of this.#described()) this.admit(region.name);
  }

  async down() {
    // Nodes that are started after this has looked for them would be left running.
    await this.#starting?.catch(() => {});
    if (!fs.existsSync(path.join(this.dir, "cluster.json"))) return;
    // Nothing here is needed again, and a frozen node would only make `down` wait.
    const pids = this.#described().flatMap((region) => region.nodes).map((node) => node.pid).filter((pid) => this.#runs(pid));
    for (const pid of pids) process.kill(pid, "SIGKILL");
    // A process holds its ports until its last thread has ended.
    await until(10, () => pids.every((pid) => threadsOf(pid) <= 1), 0.05);
    await this.tern("down");
  }

  admit(name) {
    const count = (this.#joins.get(name) ?? 0) + 1;
    this.#joins.set(name, count);
    const label = count === 1 ? name : `${name}#${count}`;
    this.regions.push({ name, label, nodes: this.#nodesOf(name, label) });
    return this.regions.at(-1);
  }

  /** Finds a region's nodes anew, after it has been promoted. */
  follow(region) {
    region.nodes.splice(0, Infinity, ...this.#nodesOf(region.name, region.label));
  }

  #nodesOf(name, label) {
    return this.#described().find((region) => region.name === name).nodes.map((node) => ({
      name: node.name,
      region: label,
      port: Number(new URL(node.http).port),
      dataDir: node.dataDir,
      agent: this.ca ? new https.Agent({ keepAlive: true, ca: this.ca }) : new http.Agent({ keepAlive: true }),
      ca: this.ca,
      tokens: this.tokens,
      open: 0,
    }));
  }

  retire(region, heir) {
    this.regions = this.regions.filter((it) => it !== region);
    this.#heirs.set(region, heir);
  }

  /** The regions that answer for this one's keys and receipts: itself, or else its heir and its namesake. */
  standIns(region) {
    if (this.regions.includes(region)) return [region];
    return [...this.standIns(this.#heirs.get(region)), ...this.regions.filter((it) => it.name === region.name)];
  }

  region(name) {
    return this.regions.find((region) => region.name === name);
  }

  get nodes() {
    return this.regions.flatMap((region) => region.nodes);
  }

  node(name) {
    return this.nodes.find((node) => node.name === name);
  }

  pid(name) {
    return this.#described().flatMap((region) => region.nodes).find((node) => node.name === name).pid;
  }

  /** Signals a node, unless its process is gone and the id may be another's by now. */
  signal(name, signal) {
    const pid = this.pid(name);
    if (!this.#runs(pid)) throw new Error(`${name} has ended by itself; see its node.log`);
    process.kill(pid, signal);
  }

  running(name) {
    return this.#runs(this.pid(name));
  }

  #runs(pid) {
    try {
      return fs.readFileSync(`/proc/${pid}/cmdline`, "utf8").includes(this.dir);
    } catch {
      return false;
    }
  }

  #described() {
    return JSON.parse(fs.readFileSync(path.join(this.dir, "cluster.json"), "utf8")).regions;
  }
}
