// What a crowd of watchers costs one node, and the actor that they watch. journal/watching.md has
// the results. Usage: npm run build && node dist/bench/crowd.js WATCHERS...
import { fork } from "node:child_process";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { setTimeout as sleep } from "node:timers/promises";
import { Tern } from "tern-client";
import { WebSocket } from "ws";
import { Festival } from "../game/actors.js";
import { Cluster } from "../test/support/cluster.js";

const UPDATES_A_SECOND = 2000;
const SECONDS = 10;
const SOCKETS_A_PROCESS = 1000;

const festivalAt = (node: string) =>
  new Tern({ nodes: [node], WebSocket, silenceMs: 30_000 }).actor(Festival, "crowd");

function watch(node: string, sockets: number): void {
  let pushes = 0;
  for (let i = 0; i < sockets; i++) festivalAt(node).watching().scores(() => pushes++);
  process.on("message", () => process.send!(pushes));
}

async function play(node: string, seconds: number): Promise<number[]> {
  const festival = festivalAt(node).tentatively();
  const timings: Promise<number>[] = [];
  for (const began = performance.now(); timings.length < seconds * UPDATES_A_SECOND; await sleep(1)) {
    while (timings.length < ((performance.now() - began) * UPDATES_A_SECOND) / 1000) {
      const sent = performance.now();
      const caught = festival.catchLantern(`player-${timings.length % 20}`);
      timings.push(caught.then(() => performance.now() - sent).catch(() => Infinity));
    }
  }
  return (await Promise.all(timings)).sort((a, b) => a - b);
}

async function measure(node: string, pid: number, watchers: number): Promise<void> {
  const crowd = Array.from({ length: Math.ceil(watchers / SOCKETS_A_PROCESS) }, (_, i) => {
    const sockets = Math.min(SOCKETS_A_PROCESS, watchers - i * SOCKETS_A_PROCESS);
    return fork(process.argv[1]!, ["watch", node, String(sockets)]);
  });
  const pushes = async () => {
    const counts = await Promise.all(crowd.map((it) => (it.send("?"), once(it, "message"))));
    return counts.reduce((sum, [count]) => sum + count, 0);
  };
  const cpuS = () => {
    const [user, system] = readFileSync(`/proc/${pid}/stat`, "utf8").split(" ").slice(13, 15);
    return (Number(user) + Number(system)) / 100;
  };
  await play(node, SECONDS);
  const [pushesBefore, cpuBefore] = [await pushes(), cpuS()];
  const ms = await play(node, SECONDS);
  console.log({
    watchers,
    pushesASecond: Math.round(((await pushes()) - pushesBefore) / SECONDS),
    cores: ((cpuS() - cpuBefore) / SECONDS).toFixed(2),
    updateMs: [0.5, 0.99].map((share) => ms[Math.floor(share * ms.length)]!.toFixed(1)).join(" / "),
  });
  crowd.forEach((it) => it.kill());
}

if (process.argv[2] === "watch") {
  watch(process.argv[3]!, Number(process.argv[4]));
} else {
  const cluster = await Cluster.up(1, 1, "--heap-mib", "2048");
  try {
    const { http, pid } = cluster.region(0).nodes[0]!;
    for (const watchers of process.argv.slice(2)) await measure(http, pid, Number(watchers));
  } finally {
    await cluster.down();
  }
  process.exit();
}
