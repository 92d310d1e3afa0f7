// Begins and ends faults, and records when each was in force.
//
// A fault has four times. It may have been in force from `from` to `until`, and surely was from `on` to `off`.
// The judge uses the wide span to excuse, and the narrow one to demand.

import fs from "node:fs";
import { request } from "./caller.mjs";
import { execute, TERN } from "./cluster.mjs";
import { allowedCores } from "./recorder.mjs";
import { until, wait } from "./tools.mjs";

/** What each fsync takes while a store is stalled. One that has begun takes that long even if the stall ends. */
const STALL_MS = 6000;

export class Faults {
  #inForce = new Set();

  constructor(recorder, cluster) {
    this.recorder = recorder;
    this.cluster = cluster;
  }

  /** Gives a handle, whose `end()` ends the fault, and whose `last(seconds)` waits first. */
  async begin(kind, { nodes = /** @type {string[]} */ ([]), regions, ...more }, start, finish = () => {}) {
    regions ??= [...new Set(nodes.map((name) => this.cluster.node(name).region))];
    const fault = { event: "fault", kind, nodes, regions, ...more, from: this.recorder.now() };
    const handle = {
      end: async () => {
        if (!this.#inForce.delete(handle)) return;
        fault.on ??= this.recorder.now();
        fault.off = this.recorder.now();
        try {
          await finish();
        } finally {
          this.recorder.write({ ...fault, until: this.recorder.now() });
        }
      },
      last: (seconds) => wait(seconds).then(handle.end),
    };
    this.#inForce.add(handle);
    await start();
    fault.on = this.recorder.now();
    return handle;
  }

  async endAll() {
    await Promise.allSettled([...this.#inForce].map((handle) => handle.end()));
  }

  #fault(...args) {
    return this.cluster.tern("fault", ...args);
  }

  #onEach(nodes, command) {
    return Promise.all(nodes.map((name) => this.#fault(...command(name))));
  }

  #nodesOf(region) {
    return this.cluster.region(region).nodes.map((node) => node.name);
  }

  #start(nodes) {
    return () => this.#fault("start", ...nodes);
  }

  async #killNow(nodes) {
    for (const name of nodes) this.cluster.signal(name, "SIGKILL");
    await until(10, () => !nodes.some((name) => this.cluster.running(name)), 0.05);
  }

  kill(...nodes) {
    return this.begin("kill", { nodes }, () => this.#killNow(nodes), this.#start(nodes));
  }

  /** Kills the nodes. They share one core as they start and for 3 s more, as if their machines were small and slow. */
  killAndShrink(...nodes) {
    const cores = [...allowedCores()];
    return this.begin("kill", { nodes }, () => this.#killNow(nodes), async () => {
      await execute("taskset", ["-c", cores[0], TERN, "fault", "--dir", this.cluster.dir, "start", ...nodes]);
      await wait(3);
      // This fails if a thread ends meanwhile.
      const release = (name) => execute("taskset", ["-a", "-c", "-p", cores.join(), this.cluster.pid(name)]).then(() => true, () => false);
      for (const name of nodes) await until(3, () => release(name));
    });
  }

  stop(...nodes) {
    return this.begin("stop", { nodes }, () => this.#fault("stop", ...nodes), this.#start(nodes));
  }

  powerLoss(...nodes) {
    return this.begin("power-loss", { nodes }, () => this.#fault("power-loss", ...nodes), this.#start(nodes));
  }

  powerLossOf(...regions) {
    return this.powerLoss(...regions.flatMap((region) => this.#nodesOf(region)));
  }

  pause(...nodes) {
    const signal = (name) => () => nodes.forEach((node) => this.cluster.signal(node, name));
    return this.begin("pause", { nodes }, signal("SIGSTOP"), signal("SIGCONT"));
  }

  isolate(node) {
    return this.begin("isolate", { nodes: [node] }, () => this.#fault("isolate", node), () => this.#fault("isolate", node, "--end"));
  }

  stepClock(node, offsetMs) {
    const set = (ms) => () => this.#fault("clock", "--", node, ms);
    return this.begin("clock", { nodes: [node] }, set(offsetMs), set(0));
  }

  /** Cuts one region off from all others, or two from each other. The end heals every cut. */
  cut(regions, ...options) {
    const labels = regions.map((name) => this.cluster.region(name).label);
    return this.begin("cut", { regions: labels }, () => this.#fault("cut", ...regions, ...options), () => this.#fault("heal"));
  }

  /** Takes the region's store away, while all its nodes run. */
  stallStore(region) {
    const nodes = this.#nodesOf(region);
    const slow = (ms) => this.#onEach(nodes, (name) => ["slow-disk", name, ms]);
    return this.begin("stalled-store", { nodes }, () => slow(STALL_MS), () => slow(0).then(() => wait(STALL_MS / 1000)));
  }

  /** Gives the region the disks of a cheap cloud machine. Nothing is excused on that account. */
  slowDisks(region, ms) {
    const nodes = this.#nodesOf(region);
    const slow = (to) => () => this.#onEach(nodes, (name) => ["slow-disk", name, to]);
    return this.begin("slow-disks", { nodes }, slow(ms), slow(0));
  }

  fillDisks(...nodes) {
    const full = (...options) => () => this.#onEach(nodes, (name) => ["full-disk", name, ...options]);
    return this.begin("full-disk", { nodes }, full(), full("--end"));
  }

  /** Kills the node. It comes back with an empty disk. */
  emptyDisk(node) {
    return this.begin("empty-disk", { nodes: [node] }, async () => {
      await this.#killNow([node]);
      await this.#fault("wipe", node);
    }, this.#start([node]));
  }

  /** Restarts the nodes on empty disks. In the end they are restarted on their own again. */
  mislayDisks(...nodes) {
    const swap = (change) => async () => {
      await this.#killNow(nodes);
      for (const name of nodes) await change(this.cluster.node(name).dataDir, `${this.cluster.dir}/mislaid-${name}`);
      await this.#start(nodes)();
    };
    const takeAway = (disk, aside) => fs.promises.rename(disk, aside).then(() => fs.promises.mkdir(disk));
    const putBack = (disk, aside) => fs.promises.rm(disk, { recursive: true }).then(() => fs.promises.rename(aside, disk));
    return this.begin("empty-disk", { nodes }, swap(takeAway), swap(putBack));
  }

  /** Copies the disk as a snapshot of the machine would. */
  async copyDisk(node) {
    const paused = await this.pause(node);
    await execute("cp", ["-a", this.cluster.node(node).dataDir, `${this.cluster.dir}/old-disk-${node}`]);
    await paused.end();
  }

  /** Kills the node. It comes back with the disk that `copyDisk` saw. */
  oldDisk(node) {
    const { dataDir } = this.cluster.node(node);
    return this.begin("old-disk", { nodes: [node] }, async () => {
      await this.#killNow([node]);
      await fs.promises.rm(dataDir, { recursive: true });
      await fs.promises.rename(`${this.cluster.dir}/old-disk-${node}`, dataDir);
    }, this.#start([node]));
  }

  evict(region) {
    return Promise.all(this.cluster.region(region).nodes.map((node) => request(node, "POST", "/v1/admin/node/evict")));
  }

  async join(name) {
    const joining = await this.begin("join", { regions: [] }, () => {});
    await this.cluster.tern("region", "join", name);
    await joining.end();
    return this.cluster.admit(name);
  }

  /** The region's callers stay until it says that it has left. Only then are its nodes stopped. `meanwhile` is done once the leave has begun. */
  async leave(name, heirName, meanwhile = async () => {}) {
    const [region, heir] = [this.cluster.region(name), this.cluster.region(heirName)];
    const leaving = await this.begin("leave", { regions: [region.label], heir: heir.label }, () => {},
      () => this.cluster.tern("region", "leave", name, "--heir", heirName));
    let answer;
    const hasLeft = async () => (answer = await request(region.nodes[0], "POST", `/v1/admin/region/leave?heir=${heirName}`)).done;
    await hasLeft();
    await meanwhile();
    const done = await until(120, hasLeft, 0.2);
    if (!done) throw new Error(`${name} has not left after 120 s: ${JSON.stringify(answer)}`);
    this.cluster.retire(region, heir);
    await leaving.end();
  }

  async upgrade(jar) {
    const upgrading = await this.begin("upgrade", { regions: this.cluster.regions.map((region) => region.label) }, () => {});
    await this.cluster.tern("upgrade", "--app", jar);
    await upgrading.end();
  }
}
