"""After `tern restore-actor`, a matchmaker has tickets and no tick. It confirms new tickets, and matches none.

With CONTROL=1 its queue is empty in the backup.
"""
import sys; sys.dont_write_bytecode = True
import time
from studio import CONTROL, run

MATCH = """
@Actor(Instances.SINGLE)
@Hosts(dev.tern.parts.Matchmaker.class)
public class Match {
  private final List<String> players = new ArrayList<>();
  @Internal @Update public void start(List<String> these) { players.addAll(these); }
}
"""
DUELS = """
public class Duels implements dev.tern.parts.MatchRules {
  public int size(String queue) { return 2; }
  public Letter begin(String queue, String match, List<String> players) { return MatchRef.to(match).start(players); }
}
"""


def check(cluster):
    cluster.up(cluster.build("game", MATCH, DUELS, services={"dev.tern.parts.MatchRules": "game.Duels"}))
    cluster.must("Matchmaker/duel/enter", "early", 5000)
    if CONTROL:
        cluster.must("Matchmaker/duel/leave", "early")
    cluster.tern("backup", "--to", cluster.tmp + "/backup")
    cluster.must("Matchmaker/duel/leave", "early")
    time.sleep(1)

    cluster.tern("restore-actor", "--from", cluster.tmp + "/backup", "Matchmaker/duel")
    players = [f"p{it}" for it in range(10)]
    for player in players:
        cluster.must("Matchmaker/duel/enter", player, 1000)
    time.sleep(10)

    waiting = sum(cluster.must("Matchmaker/duel/isWaiting", it) for it in players)
    return [f"{waiting} of 10 players of equal skill still wait after 10 s"] if waiting else []


run(check)
