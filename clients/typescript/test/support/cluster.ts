import { execFile } from "node:child_process";
import { createSocket } from "node:dgram";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer, type Server } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

const LAUNCHER = fileURLToPath(new URL("../../../../../tern", import.meta.url));
const PORTS_A_CLUSTER = 100;

export interface Node {
  name: string;
  pid: number;
  http: string;
}

/** Runs the command line, and returns what it printed. */
export async function tern(...args: string[]): Promise<string> {
  return (await promisify(execFile)(LAUNCHER, args)).stdout;
}

/** A real local cluster that hosts the sample, driven as a user would drive it. */
export class Cluster {
  private constructor(readonly dir: string) {}

  static async up(regions: number, nodes: number, ...options: string[]): Promise<Cluster> {
    const cluster = new Cluster(mkdtempSync(join(tmpdir(), "tern-web-")));
    const shape = `--regions ${regions} --nodes ${nodes} --loops 1`.split(" ");
    if (!options.includes("--heap-mib")) shape.push("--heap-mib", "384");
    try {
      const port = String(await freeBasePort());
      await tern("up", "--dir", cluster.dir, "--base-port", port, ...shape, ...options);
    } catch (failure) {
      await cluster.down().catch(() => {});
      throw failure;
    }
    return cluster;
  }

  /** A region by its place in `cluster.json`, as it is now. */
  region(index: number): { name: string; nodes: Node[] } {
    return JSON.parse(readFileSync(join(this.dir, "cluster.json"), "utf8")).regions[index];
  }

  /** `tern fault`, such as `fault("cut", "virginia", "oregon")`. */
  async fault(...args: string[]): Promise<void> {
    await tern("fault", "--dir", this.dir, ...args);
  }

  async down(): Promise<void> {
    try {
      await tern("down", "--dir", this.dir);
    } finally {
      rmSync(this.dir, { recursive: true, force: true });
    }
  }
}

/** Waits until something holds. The limit is only there so that a failure ends. */
export async function eventually(what: string, holds: () => unknown): Promise<void> {
  const deadline = Date.now() + 60_000;
  while (!(await holds())) {
    if (Date.now() > deadline) throw new Error(`a minute was not enough for ${what}`);
    await sleep(20);
  }
}

/** Tests run side by side, and whoever holds the first UDP port of a block owns the block. */
async function freeBasePort(): Promise<number> {
  for (let base = Number(process.env["BASE_PORT"] ?? 21_000); ; base += PORTS_A_CLUSTER) {
    if (!(await reserve(base))) continue;
    const ports = Array.from({ length: PORTS_A_CLUSTER }, (_, offset) => base + offset);
    const probes = await Promise.all(ports.map(listen));
    await Promise.all(probes.map((probe) => probe && once(probe.close(), "close")));
    if (probes.every(Boolean)) return base;
  }
}

function reserve(port: number): Promise<boolean> {
  return new Promise((resolve) => {
    const socket = createSocket("udp4").unref();
    socket.once("error", () => socket.close(() => resolve(false)));
    socket.bind(port, "127.0.0.1", () => resolve(true));
  });
}

function listen(port: number): Promise<Server | undefined> {
  return new Promise((resolve) => {
    const server = createServer().once("error", () => resolve(undefined));
    server.listen(port, "127.0.0.1", () => resolve(server.unref()));
  });
}
