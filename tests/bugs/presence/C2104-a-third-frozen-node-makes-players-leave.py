#!/usr/bin/env python3
"""A failover causes no `left` (docs/watching.md), unless silenceMs is over 3,500 (docs/typescript.md). What is left of C903.

The players' node freezes for 18 s, three times, 30 s apart, and one at a time. With CONTROL=1 only once.
"""
import sys; sys.dont_write_bytecode = True
import signal
from tsrig import *

MATCH = """package game;
import dev.tern.api.*; import java.time.*; import java.util.*;
@Actor(Instances.SINGLE)
public class Match {
  private long frame;
  private final List<String> log = new ArrayList<>();
  @Update public void start(UpdateContext c) { c.repeat("t", Recurrence.every(Duration.ofMillis(50)), MatchRef.self().tick()); }
  @Update @Internal public void tick() { frame++; }
  @Update @Internal public void arrive(String player) { log.add(player + " joined"); }
  @Update @Internal public void depart(String player) { log.add(player + " left"); }
  @Query @Presence(joined = "arrive", left = "depart") public int attend(String player) { return 0; }
  @Query public String board() { return frame + "x".repeat(4000); }
  @Query public List<String> log() { return List.copyOf(log); }
}"""

PLAYERS = """for (let p = 0; p < 10; p++)
  setTimeout(() => new Tern({nodes, WebSocket}).actor(Match, "m").watching().attend("p" + p, () => {}), p * 410);"""


def main():
    jar = build_app("a", {"Match": MATCH})
    build_client(jar)
    c = Cluster("c", 1, 3, "--app", jar)
    players = start_client(c, PLAYERS)
    try:
        time.sleep(15)
        if len(c.read("virginia", "Match/m/log")) != 10:
            raise Unclear("they did not join")
        for node in c.nodes()[:1 if CONTROL else 3]:
            os.kill(node["pid"], signal.SIGSTOP)
            try:
                time.sleep(18)
            finally:
                os.kill(node["pid"], signal.SIGCONT)
            time.sleep(12)
            since = c.read("virginia", "Match/m/log")[10:]
            say(node["name"], "was frozen:", since)
    finally:
        players.kill()
    return since


run(main)
