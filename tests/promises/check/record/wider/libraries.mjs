// Tern's Java and TypeScript clients, behind one face. Each has its own region's nodes as seeds, and one stray node of another.

import { spawn } from "node:child_process";
import fs from "node:fs";
import { createRequire } from "node:module";
import path from "node:path";
import readline from "node:readline";
import { fileURLToPath, pathToFileURL } from "node:url";
import { execute, TERN } from "../cluster.mjs";

const TERNS_PORT_ABOVE_HTTP = 50;

/** One JVM, which holds a client for each region. */
export class JavaClients {
  #open = new Map();
  #last = 0;

  constructor(cluster, log) {
    const java = process.env.JAVA_HOME ? path.join(process.env.JAVA_HOME, "bin/java") : "java";
    const options = ["-Xmx256m", "-XX:TieredStopAtLevel=1", "--enable-native-access=ALL-UNNAMED"];
    const jars = fs.readdirSync(path.join(cluster.dir, "lib")).filter((it) => !it.includes("codegen")).map((it) => path.join(cluster.dir, "lib", it));
    const source = fileURLToPath(new URL("JavaClients.java", import.meta.url));
    this.process = spawn(java, [...options, "-cp", jars.join(":"), source], { stdio: ["pipe", "pipe", fs.openSync(log, "w")] });
    this.process.stdin.on("error", () => {});
    this.ended = new Promise((resolve) => this.process.on("exit", () => resolve({ status: "no_answer", reason: `the JVM has ended; see ${log}` })));
    readline.createInterface({ input: this.process.stdout }).on("line", (line) => {
      if (!line.startsWith("{")) return;
      const { id, answer, verdict } = JSON.parse(line);
      this.#open.get(id)[answer ? "answer" : "verdict"](answer ?? verdict);
    });
  }

  async ask(order) {
    const [id, tell] = [++this.#last, {}];
    const [answer, verdict] = ["answer", "verdict"].map((kind) => new Promise((resolve) => (tell[kind] = resolve)));
    this.#open.set(id, tell);
    this.process.stdin.write(`${JSON.stringify({ id, ...order })}\n`);
    return { answer: await Promise.race([answer, this.ended]), verdict };
  }

  async connect(name, nodes) {
    const { answer } = await this.ask({ client: name, method: "connect", seeds: nodes.map((node) => `127.0.0.1:${node.port + TERNS_PORT_ABOVE_HTTP}`) });
    if (answer.status) throw new Error(answer.reason);
    return {
      name, library: "java", deadlineMs: 1700,
      stream: () => name,
      mint: async () => (await this.ask({ client: name, method: "mint" })).answer.key,
      call: ({ type, key, method, view, update, idempotencyKey, move }) => this.ask({ client: name, type, key, method, view, update, idempotencyKey, move }),
      close: () => this.process.stdin.end(),
    };
  }
}

/** Compiles the client's sources in a folder of their own. */
export async function buildTypeScriptClient(folder) {
  fs.rmSync(folder, { recursive: true, force: true });
  for (const name of ["src", "package.json", "package-lock.json", "tsconfig.json"]) {
    fs.cpSync(path.join(path.dirname(TERN), "clients/typescript", name), path.join(folder, name), { recursive: true });
  }
  await execute("npm", ["--prefix", folder, "ci", "--no-audit", "--no-fund"], 300);
  await execute(path.join(folder, "node_modules/.bin/tsc"), ["--project", folder]);
  return { ...(await import(pathToFileURL(path.join(folder, "dist/src/index.js")))), WebSocket: createRequire(path.join(folder, "package.json"))("ws") };
}

const NAMES = { updates: ["appendFirstOf"], queries: ["mark", "entries"], tasks: [] };
const TYPES = { Ledger: { name: "Ledger", instances: "single", names: NAMES }, Board: { name: "Board", instances: "multi", names: NAMES } };
const STATUS = { Rejected: "rejected", Refused: "refused", InDoubt: "in_doubt", Invalid: "invalid" };

const confirmed = ({ result, version }) => ({ status: "confirmed", result: result ?? undefined, version });
const seen = ({ tentative, ...reading }) => ({ status: tentative ? "tentative" : "confirmed", ...reading });
const failed = (error) => ({ status: STATUS[error.name] ?? "unreadable", reason: error.message, lost: error.lost });

export function connectTypeScript({ Tern, WebSocket }, name, nodes) {
  const deadlineMs = 5000;
  let changes = 0;
  const tern = new Tern({ nodes: nodes.map((node) => `http://127.0.0.1:${node.port}`), WebSocket, timeoutMs: deadlineMs, silenceMs: 500, onConnection: () => changes++ });
  const make = async ({ type, key, method, view, update, idempotencyKey, move }) => {
    let actor = tern.actor(TYPES[type], key);
    if (move) actor = actor.moveHere();
    if (view) actor = actor.withView(view);
    if (idempotencyKey) actor = actor.withIdempotencyKey(idempotencyKey);
    if (!update) return { answer: seen(await actor.withVersion()[method]()) };
    const list = [update];
    const pending = (type === "Board" ? actor.tentatively() : actor.withVersion()).appendFirstOf(list);
    // A game uses its objects again. An attempt that is made later must not send this.
    list[0] = -update;
    const first = await pending;
    if (!first.receipt) return { answer: confirmed(await (first.verdict ?? first)) };
    return { answer: { status: "tentative", version: first.version, receipt: first.receipt }, verdict: first.verdict.then(confirmed, failed) };
  };
  return {
    name, library: "typescript", deadlineMs,
    stream: () => `${name} ${changes}`,
    mint: () => tern.mintKey().catch(() => undefined),
    call: (call) => make(call).catch((error) => ({ answer: failed(error) })),
    close: () => tern.close(),
  };
}
