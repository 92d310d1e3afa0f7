package dev.tern.server.guard;

import dev.tern.api.Actor;
import dev.tern.api.Adapter;
import dev.tern.api.Adapters;
import dev.tern.api.Instances;
import dev.tern.api.Rejected;
import dev.tern.api.Update;
import java.util.LinkedHashMap;
import java.util.List;

/** Stores the usual cache of what was last used, which each read puts in a new order. */
@Actor(Instances.SINGLE)
@Adapters(Jukebox.RecentSongsAdapter.class)
public class Jukebox {
  private RecentSongs songs = new RecentSongs();

  static final class RecentSongs extends LinkedHashMap<String, Boolean> {
    private static final long serialVersionUID = 1;

    RecentSongs() {
      super(16, 0.75f, true);
    }
  }

  static final class RecentSongsAdapter implements Adapter<RecentSongs, List<String>> {
    @Override
    public List<String> toStored(RecentSongs songs) {
      return List.copyOf(songs.keySet());
    }

    @Override
    public RecentSongs fromStored(List<String> stored) {
      RecentSongs songs = new RecentSongs();
      stored.forEach(it -> songs.put(it, true));
      return songs;
    }

    @Override
    public boolean behavesAsLoaded() {
      return true;
    }
  }

  @Update
  public void play(String song) {
    if (songs.get(song) != null) {
      throw new Rejected("it was played lately");
    }
    songs.put(song, true);
  }
}
