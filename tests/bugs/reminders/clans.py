"""What X1202 and X1203 share."""
from kit import *

CLAN = """package game;
import dev.tern.api.*; import java.time.*; import java.util.*;
@Actor(Instances.MULTI)
public class Clan {
  private long logins;
  private final List<Long> paidAtMs = new ArrayList<>();
  @Update public void touch() { logins++; }
  @Update public void login(UpdateContext context, int secondOfDay) {
    logins++;
    context.repeat("pay", Recurrence.daily(LocalTime.ofSecondOfDay(secondOfDay), ZoneOffset.UTC), ClanRef.self().pay());
  }
  @Update public void logout(UpdateContext context) { context.cancel("pay"); }
  @Update public void putOff(UpdateContext context) { context.remind("pay", Duration.ofDays(3), ClanRef.self().pay()); }
  @Internal @Update public void pay(Context context) { paidAtMs.add(context.now().toEpochMilli()); }
  @Query public List<Long> paid() { return List.copyOf(paidAtMs); }
}"""


def across_a_cut(cases):
    """Each clan lives in virginia, and has a login in oregon, which is cut off, before the daily time. A case is the
    calls at home before the cut, and those after the daily time. Returns when each was paid, in ms after that time."""
    c = Cluster("c", 2, 1, "--app", build_app("a", {"Clan": CLAN}))
    for name in cases:
        for region in ("virginia", "oregon"):
            c.sure(region, "Clan/%s/touch" % name, key=region)
    due = int(time.time()) + 9

    def at_home(phase):
        for name, case in cases.items():
            for i, (method, *shift) in enumerate(case[phase]):
                c.sure("virginia", "Clan/%s/%s" % (name, method), *[(due + it) % 86400 for it in shift])
    at_home(0)
    c.tern("fault", "cut", "virginia", "oregon")
    for name in cases:
        answer = c.call("oregon", "Clan/%s/login" % name, due % 86400, query="wait=tentative")
        if answer["status"] != "tentative" or time.time() > due - 0.3:
            raise Unclear(answer)
    time.sleep(due + 2 - time.time())
    at_home(1)
    c.tern("fault", "heal")
    for name in cases:
        c.sure("oregon", "Clan/%s/touch" % name, key="after")
    time.sleep(3)
    paid = {name: [ms - due * 1000 for ms in c.read("virginia", "Clan/%s/paid" % name)] for name in cases}
    say("paid at these ms after the daily time:", paid)
    return paid
