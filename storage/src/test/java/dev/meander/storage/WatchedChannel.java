package dev.meander.storage;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.MappedByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.ReadableByteChannel;
import java.nio.channels.WritableByteChannel;

/** An open file or folder of a {@link WatchedFileSystem}. */
final class WatchedChannel extends FileChannel {
    private final FileChannel real;
    private final VolatileVolume volume;
    private final VolatileVolume.Node node;

    WatchedChannel(FileChannel real, VolatileVolume volume, VolatileVolume.Node node) {
        this.real = real;
        this.volume = volume;
        this.node = node;
    }

    @Override
    public int write(ByteBuffer bytes) throws IOException {
        return write(bytes, -1);
    }

    /** A negative position stands for the channel's own. */
    @Override
    public int write(ByteBuffer bytes, long position) throws IOException {
        synchronized (volume) {
            volume.step();
            long at = position < 0 ? real.position() : position;
            byte[] written = new byte[position < 0 ? real.write(bytes) : real.write(bytes, position)];
            bytes.get(bytes.position() - written.length, written);
            volume.wrote((VolatileVolume.File) node, (int) at, written);
            return written.length;
        }
    }

    @Override
    public FileChannel truncate(long size) throws IOException {
        synchronized (volume) {
            volume.step();
            real.truncate(size);
            volume.truncated((VolatileVolume.File) node, (int) size);
            return this;
        }
    }

    @Override
    public void force(boolean metadata) throws IOException {
        synchronized (volume) {
            volume.sync(node);
        }
    }

    @Override
    protected void implCloseChannel() throws IOException {
        real.close();
    }

    @Override
    public int read(ByteBuffer into) throws IOException {
        return real.read(into);
    }

    @Override
    public int read(ByteBuffer into, long position) throws IOException {
        if (Thread.currentThread().getName().startsWith("disk-merge")) {
            volume.readable.join();
        }
        return real.read(into, position);
    }

    @Override
    public long position() throws IOException {
        return real.position();
    }

    @Override
    public long size() throws IOException {
        return real.size();
    }

    @Override
    public FileLock tryLock(long position, long size, boolean shared) throws IOException {
        return real.tryLock(position, size, shared);
    }

    @Override
    public long read(ByteBuffer[] into, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long write(ByteBuffer[] bytes, int offset, int length) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileChannel position(long position) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferTo(long position, long count, WritableByteChannel target) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long transferFrom(ReadableByteChannel source, long position, long count) {
        throw new UnsupportedOperationException();
    }

    @Override
    public MappedByteBuffer map(MapMode mode, long position, long size) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileLock lock(long position, long size, boolean shared) {
        throw new UnsupportedOperationException();
    }
}
