#!/usr/bin/env python3
"""In a cut-off region, a C# game with 950 tentative updates loses its connection once, and is not served for 15 s.

With CONTROL=1 the connection is not lost.
"""
import os, sys
sys.dont_write_bytecode = True
from rig import BASE, CONTROL, Proxy, await_line, run, say

UPDATES = int(os.environ.get("UPDATES", 950))
GAME = """
using Game; using Tern; using System.Collections.Concurrent;
int connections = 0, verdicts = 0;
var counts = new ConcurrentDictionary<string, int>();
using var tern = new TernClient(new TernOptions(args[0]) { Token = () => Task.FromResult(args[1]), OnConnection = it => connections += it == null ? 0 : 1 });
var log = MultiLogRef.Of(tern, "lobby");
await log.Append("warm");
Console.WriteLine("ready");
Console.ReadLine();
for (int i = 0; i < int.Parse(args[2]); i++) {
    _ = (await log.Tentatively().Append("e" + i)).Verdict.ContinueWith(it => Interlocked.Add(ref verdicts, it.IsCompletedSuccessfully ? 1 : 0));
    await Task.Delay(1);
}
Console.WriteLine("played");
Console.ReadLine();
await Play("in the cut", 40);
Console.ReadLine();
await Play("after healing", 20);
Console.WriteLine("done");

async Task Play(string when, int seconds) {
    var calls = new List<Task>();
    for (int i = 0; i < seconds; i++) {
        calls.Add(Count($"{when}, from {i / 10 * 10:00} s: tentative update", log.Tentatively().Append(when + i)));
        calls.Add(Count($"{when}, from {i / 10 * 10:00} s: own account", PlayerRef.Of(tern, "ana").Earn(1)));
        await Task.Delay(1000);
    }
    await Task.WhenAll(calls);
    foreach (var it in counts.OrderBy(it => it.Key)) Console.WriteLine($"{it.Key} {it.Value}");
    counts.Clear();
    Console.WriteLine($"end {when}: {connections} connections, {verdicts} of {args[2]} verdicts");
}

async Task Count(string what, Task call) {
    try { await call; what += " served"; } catch (TernException failure) { what += " FAILED " + failure.GetType().Name; }
    counts.AddOrUpdate(what, 1, (_, n) => n + 1);
}
"""


def check(cluster):
    command = cluster.csharp(GAME)
    cluster.up(rules=[("MultiLog", "*", ["*"]), ("Player", "{sub}", ["*"])], regions=2, heap=400)
    ana = cluster.token("ana")
    cluster.must(0, ana, "MultiLog/lobby/append", ["first"])
    cluster.must(1, ana, "Player/ana/login")
    link = Proxy(BASE + 99, cluster.ports[1], delay_s=0.02)
    game = cluster.start(*command, f"https://127.0.0.1:{link.port}", ana, UPDATES)
    await_line(game, "ready", 60)
    cluster.fault("cut", "oregon")
    game.stdin.write("\n")
    await_line(game, "played", 120)
    if not CONTROL:
        link.hang_up()
    game.stdin.write("\n")
    await_line(game, "end in the cut", 90)
    cluster.fault("heal")
    game.stdin.write("\n")
    await_line(game, "done", 90)
    print("\n".join(game.lines))
    failed = sum(int(it.split()[-1]) for it in game.lines if "FAILED" in it)
    say(failed, "of 120 calls failed")
    return failed > 4


run(check)
