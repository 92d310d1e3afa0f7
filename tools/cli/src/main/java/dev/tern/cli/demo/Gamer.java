package dev.tern.cli.demo;

import dev.tern.client.TernClient;
import dev.tern.lanternfall.GuildRef;
import dev.tern.lanternfall.LobbyRef;
import dev.tern.lanternfall.PlayerRef;

/** Somebody at a keyboard, who reaches the game only through their own region. */
record Gamer(String name, String region, TernClient tern) {
  PlayerRef account() {
    return PlayerRef.of(tern, name);
  }

  GuildRef guild() {
    return GuildRef.of(tern, "night-watch");
  }

  LobbyRef lobby() {
    return LobbyRef.of(tern, "finals");
  }
}
