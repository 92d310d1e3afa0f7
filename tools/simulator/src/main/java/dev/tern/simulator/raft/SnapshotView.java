package dev.tern.simulator.raft;

import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.google.protobuf.Message;
import java.nio.file.Path;
import java.util.Set;
import java.util.TreeSet;

/** A snapshot's folder as the state machine is shown it. Tern asks only for its path. */
final class SnapshotView {
  private SnapshotView() {}

  static final class Writer extends SnapshotWriter {
    private final Path folder;
    private final SnapshotMeta meta;
    private final Set<String> files = new TreeSet<>();

    Writer(Path folder, SnapshotMeta meta) {
      this.folder = folder;
      this.meta = meta;
    }

    @Override
    public SnapshotMeta getCurrentMeta() {
      return meta;
    }

    @Override
    public String getPath() {
      return folder.toString();
    }

    @Override
    public Set<String> listFiles() {
      return files;
    }

    @Override
    public boolean addFile(String name, Message fileMeta) {
      return files.add(name);
    }

    @Override
    public boolean removeFile(String name) {
      return files.remove(name);
    }

    @Override
    public Message getFileMeta(String name) {
      throw SimRaftNode.notSimulated();
    }

    @Override
    public boolean saveMeta(SnapshotMeta meta) {
      throw SimRaftNode.notSimulated();
    }

    @Override
    public boolean init(Void nothing) {
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public void close(boolean keepDataOnError) {}

    @Override
    public void close() {}
  }

  static final class Reader extends SnapshotReader {
    private final Path folder;

    Reader(Path folder) {
      this.folder = folder;
    }

    @Override
    public String getPath() {
      return folder.toString();
    }

    @Override
    public SnapshotMeta load() {
      throw SimRaftNode.notSimulated();
    }

    @Override
    public String generateURIForCopy() {
      throw SimRaftNode.notSimulated();
    }

    @Override
    public Set<String> listFiles() {
      throw SimRaftNode.notSimulated();
    }

    @Override
    public Message getFileMeta(String name) {
      throw SimRaftNode.notSimulated();
    }

    @Override
    public boolean init(Void nothing) {
      return true;
    }

    @Override
    public void shutdown() {}

    @Override
    public void close() {}
  }
}
