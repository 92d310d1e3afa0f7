package dev.tern.simulator.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** An open file, or a folder that was opened to be fsynced. */
final class OpenFile extends FileChannel {
  private final Mount mount;
  private final Inode inode;
  private long position;

  OpenFile(Mount mount, Inode inode) {
    this.mount = mount;
    this.inode = inode;
  }

  private SimDisk disk() throws IOException {
    if (!isOpen()) {
      throw new ClosedChannelException();
    }
    return mount.disk();
  }

  private Inode.File file() throws IOException {
    if (inode instanceof Inode.File file) {
      return file;
    }
    throw new IOException("Is a directory");
  }

  @Override
  public int read(ByteBuffer target, long at) throws IOException {
    disk().beforeRead();
    if (at >= size()) {
      return -1;
    }
    int length = (int) Math.min(target.remaining(), size() - at);
    if (file().touchesBadSector(at, length)) {
      throw new IOException("Input/output error");
    }
    target.put(file().bytes, (int) at, length);
    return length;
  }

  @Override
  public int read(ByteBuffer target) throws IOException {
    int length = read(target, position);
    position += Math.max(length, 0);
    return length;
  }

  @Override
  public long read(ByteBuffer[] targets, int offset, int length) {
    throw Mount.notSimulated();
  }

  @Override
  public int write(ByteBuffer source, long at) throws IOException {
    int length = source.remaining();
    disk().beforeChange(at + length > size());
    file().write(Math.toIntExact(at), source);
    return length;
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    int length = write(source, position);
    position += length;
    return length;
  }

  @Override
  public long write(ByteBuffer[] sources, int offset, int length) {
    throw Mount.notSimulated();
  }

  @Override
  public long position() {
    return position;
  }

  @Override
  public FileChannel position(long next) {
    position = next;
    return this;
  }

  @Override
  public long size() {
    return inode.size();
  }

  @Override
  public FileChannel truncate(long length) throws IOException {
    if (length < size()) {
      disk().beforeChange(false);
      file().resize((int) length);
    }
    position = Math.min(position, length);
    return this;
  }

  @Override
  public void force(boolean metadata) throws IOException {
    disk().beforeChange(false);
    switch (inode) {
      case Inode.File file -> disk().sync(file);
      case Inode.Folder folder -> disk().sync(folder);
    }
  }

  @Override
  public long transferTo(long at, long count, WritableByteChannel target) {
    throw Mount.notSimulated();
  }

  @Override
  public long transferFrom(ReadableByteChannel source, long at, long count) {
    throw Mount.notSimulated();
  }

  @Override
  public MappedByteBuffer map(MapMode mode, long at, long length) {
    throw Mount.notSimulated();
  }

  @Override
  public FileLock lock(long at, long length, boolean shared) {
    throw Mount.notSimulated();
  }

  @Override
  public FileLock tryLock(long at, long length, boolean shared) {
    throw Mount.notSimulated();
  }

  @Override
  protected void implCloseChannel() {}
}
