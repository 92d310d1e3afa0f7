// Many players on sockets: those of a lobby, whose updates the gateways pool, and those who come and go in taverns.

import { inside, inTurn, lasting } from "../machines/steps.mjs";
import { NumberedCaller } from "../numbered.mjs";
import { Socket, SocketCaller } from "../socket.mjs";
import { anyOf, between, chance, sample, skewed, until, wait } from "../tools.mjs";
import { range, together } from "./ordeals.mjs";

/**
 * @typedef {import("./duties.mjs").Stage} Stage
 * @typedef {import("./duties.mjs").Region} Region
 * @typedef {{ type: string, key: string }} Actor
 */

/** A gateway pools from about 200 players on. */
const PLAYERS_A_REGION = 1500;
const UPDATES_A_SECOND = 120;
const VISITORS = 60;

const lobbyFaults = inTurn(
  () => wait(8),
  ...[1, 2, 3].map((i) => (/** @type {Stage} */ { faults }) =>
    together([lasting(faults.kill(`virginia-${i}`), 0), lasting(faults.pause(`oregon-${i}`), 3), lasting(faults.powerLoss(`frankfurt-${i}`), 0)]).then(() => wait(2))),
  ({ faults }) => inside(faults.cut(["oregon"]), () => wait(2).then(() => lasting(faults.kill("oregon-2"), 1))),
);

/** Each node of each region fails in turn, so each lobby loses its copies' hosts, its sequencer's and every gateway. */
export const lobby = {
  ...lobbyFaults,
  scale: 0.15,

  async during(/** @type {Stage} */ stage) {
    const { cluster, load, recorder, updates } = stage;
    const ends = cluster.regions.map((/** @type {Region} */ region) => {
      const sockets = region.nodes.map((node) => new SocketCaller(recorder, [node]));
      const players = range(PLAYERS_A_REGION).map(() => new NumberedCaller(updates, region, sample(sockets, 2), { pooled: true }));
      const board = load.use(region, "Board", "lobby");
      const play = () => (chance(0.2) ? players[skewed(20)] : anyOf(players)).submit({ ...board, method: chance(0.03) ? "appendAndReject" : "append", wait: "tentative" });
      const timers = [setInterval(play, 1000 / UPDATES_A_SECOND), setInterval(() => load.read(region, "Board", board.key, { view: "tentative" }), 500)];
      return async () => {
        timers.forEach(clearInterval);
        await wait(4);
        for (const socket of sockets) socket.stop();
      };
    });
    await lobbyFaults.during(stage).finally(() => Promise.all(ends.map((end) => end())));
  },
};

/**
 * Watches on one socket, for so long or until that breaks. Times are of the wall clock, as the actor's are.
 * @type {(stage: Stage, tavern: Actor, player: number, stays: () => boolean) => Promise<void>}
 */
async function visit({ cluster, recorder }, tavern, player, stays) {
  const socket = await Socket.open(anyOf(cluster.nodes));
  if (!socket) return wait(0.1).then(() => {});
  const [start, askedMs] = [recorder.now(), Date.now()];
  /** @type {number | undefined} */
  let shownMs;
  let ended = false;
  socket.send({ op: "watch", actor: tavern.type, key: tavern.key, method: "attend", args: [String(player)] }, (/** @type {{ mark?: string } | null} */ answer) => {
    if (answer?.mark) shownMs ??= Date.now();
    else ended = true;
    return !ended;
  });
  await until(Infinity, () => ended || !stays(), 0.05);
  const aliveMs = Date.now() - socket.silentMs;
  socket.close();
  recorder.write({ event: "visit", ...tavern, player, node: socket.node.name, start, end: recorder.now(), askedMs, shownMs, aliveMs, closedMs: Date.now() });
}

const tavernFaults = inTurn(
  () => wait(18),
  ({ faults }) => together([lasting(faults.kill("virginia-1"), 1), lasting(faults.powerLoss("frankfurt-2"), 1)]),
  ({ faults }) => together([lasting(faults.pause("oregon-1"), 6), lasting(faults.stop("virginia-3"), 0)]),
  ({ faults }) => lasting(faults.powerLossOf("frankfurt"), 3),
  () => wait(12),
);

/** Players stay, reload their pages and go away, while their gateways and their taverns' hosts fail. */
export const taverns = {
  ...tavernFaults,
  scale: 0.15,

  async during(/** @type {Stage} */ stage) {
    const { cluster, load } = stage;
    let open = true;
    const comeAndGo = async (/** @type {number} */ player) => {
      const tavern = load.use(anyOf(cluster.regions), player % 3 ? "Purse" : "Chest", `tavern-${skewed(6)}`);
      while (open) {
        const endMs = Date.now() + 1000 * (player % 5 === 0 ? Infinity : between(3, 15));
        const stays = () => open && Date.now() < endMs;
        while (stays()) await visit(stage, tavern, player, stays);
        await until(chance(0.6) ? between(0, 3) : between(6, 16), () => !open, 0.1);
      }
    };
    // A diary's ids are the numbers of updates, and these must be no update's.
    const players = range(VISITORS).map((i) => comeAndGo(1_000_000 + i));
    await tavernFaults.during(stage).finally(() => (open = false));
    await Promise.all(players);
    await wait(2);
  },
};
