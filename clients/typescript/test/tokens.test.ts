import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, describe, test, type TestContext } from "node:test";
import { Invalid, type Options, Tern } from "tern-client";
import { WebSocket } from "ws";
import { Festival, Player } from "../game/actors.js";
import { Cluster, eventually, tern } from "./support/cluster.js";

describe("on a cluster that asks for tokens", () => {
  let cluster: Cluster;
  before(async () => void (cluster = await Cluster.up(1, 1, "--secure")));
  after(() => cluster?.down());

  const tokenOf = async (player: string, ...options: string[]) =>
    (await tern("token", "--dir", cluster.dir, player, ...options)).trim();

  function connect(t: TestContext, token: Options["token"]): Tern {
    const ca = readFileSync(join(cluster.dir, "security", "ca.pem"));
    class Trusting extends WebSocket {
      constructor(url: string) {
        super(url, { ca });
      }
    }
    const nodes = cluster.region(0).nodes.map((node) => node.http);
    const client = new Tern({ nodes, token, WebSocket: Trusting, timeoutMs: 60_000 });
    t.after(() => client.close());
    return client;
  }

  test("a socket with no token, or a forged one, gets nothing", async (t) => {
    for (const token of [undefined, "forged"]) {
      const ana = connect(t, token).actor(Player, "ana");
      await Promise.all([
        assert.rejects(ana.gold(), Invalid),
        assert.rejects(ana.watching().gold(() => assert.fail("pushed")).ended, Invalid),
      ]);
    }
  });

  test("rules and interceptors judge calls, watches and receipts", async (t) => {
    const ana = connect(t, await tokenOf("ana"));
    const bo = connect(t, await tokenOf("bo"));
    let gold = 0;
    ana.actor(Player, "ana").watching().gold(({ result }) => (gold = result));
    await eventually("Ana's own gold", () => gold === 100);

    const spying = bo.actor(Player, "ana").watching().gold(() => assert.fail("pushed"));
    await assert.rejects(spying.ended, /no rule lets/);
    await assert.rejects(bo.actor(Player, "ana").spend(1), /no rule lets/);
    await assert.rejects(bo.actor(Festival, "sky").catchLantern("ana"), /cannot act for ana/);

    const { receipt } = await ana.actor(Festival, "sky").tentatively().catchLantern("ana");
    assert.ok(receipt);
    await assert.rejects(bo.verdict(receipt), /issued to someone else/);
    assert.equal((await ana.verdict(receipt)).result, 1);
  });

  test("a watch outlives its token only by getting another", async (t) => {
    const lasting = await tokenOf("cy");
    const brief = await tokenOf("cy", "--seconds", "5");
    const tokens = [brief, lasting];
    const renewing = connect(t, () => tokens.shift() ?? lasting).actor(Player, "cy");
    let gold = 0;
    renewing.watching().gold(({ result }) => (gold = result));

    await assert.rejects(connect(t, brief).actor(Player, "cy").watching().gold(() => {}).ended, Invalid);

    await renewing.spend(1);
    await eventually("a push under the second token", () => gold === 99);
    assert.deepEqual(tokens, []);
  });
});
