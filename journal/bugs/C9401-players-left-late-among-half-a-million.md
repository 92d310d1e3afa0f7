# C9401. Among half a million sockets, players were still present 13 s after they had gone

**Open,** and not traced.

**Showed** [The run of `peak-sockets.toml`](../full-gateways.md#half-a-million-sockets) on `b59900c7` had 6,279 violations of rule 1, where 73,269 players were seen to leave. The report keeps seven examples, and each is a player who was still present after 13 s. We do not know that the rest are.

By the generators' own counts, 1,019 came before the kill. One generator had 763 of those, and 29 of the other 31 had from 1 to 37 each. Most of the rest that they counted came in frankfurt, after its node was killed.

Two tentative answers also had no verdict in time, as five had [once before](T9401-failures-that-were-not-mended.md).

**Cause** Unknown. The generators had two cores each and were up to 52 s late, so they may have seen a punctual `left` late, or closed a socket late. That does not explain why nearly all had some before the fault.

**Next** Have the report count violations by kind, and time a leave by the room's own record. Then run it again with generators of four cores.
