package dev.meander.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;

import com.google.common.collect.Iterators;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.AccessMode;
import java.nio.file.CopyOption;
import java.nio.file.DirectoryStream;
import java.nio.file.FileStore;
import java.nio.file.FileSystem;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.nio.file.WatchService;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.FileAttributeView;
import java.nio.file.attribute.UserPrincipalLookupService;
import java.nio.file.spi.FileSystemProvider;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Map;
import java.util.Set;

/**
 * The real file system, but that a {@link VolatileVolume} hears of every change and takes the syncs. Code that is given
 * one of its paths needs no seam of its own. A call that the storage code does not use is refused, so none escapes it.
 */
final class WatchedFileSystem extends FileSystemProvider {
    private final VolatileVolume volume;
    private final FileSystem self = new Watched();

    WatchedFileSystem(VolatileVolume volume) {
        this.volume = volume;
    }

    Path watch(Path real) {
        return (Path) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Path.class}, new WatchedPath(real, this));
    }

    private record WatchedPath(Path real, WatchedFileSystem system) implements InvocationHandler {
        @Override
        public Object invoke(Object proxy, Method method, Object[] args) throws Throwable {
            switch (method.getName()) {
                case "getFileSystem" -> {
                    return system.self;
                }
                case "toFile" -> throw new UnsupportedOperationException();
                default -> {}
            }
            Object[] unwrapped = args == null
                    ? null
                    : Arrays.stream(args)
                            .map(arg -> arg instanceof Path path ? unwrap(path) : arg)
                            .toArray();
            try {
                Object result = method.invoke(real, unwrapped);
                return result instanceof Path path ? system.watch(path) : result;
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        }
    }

    private static Path unwrap(Path path) {
        return Proxy.isProxyClass(path.getClass()) ? ((WatchedPath) Proxy.getInvocationHandler(path)).real : path;
    }

    @Override
    public FileChannel newFileChannel(Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes)
            throws IOException {
        Path real = unwrap(path);
        synchronized (volume) {
            boolean creates = options.contains(CREATE) && Files.notExists(real);
            if (creates || options.contains(TRUNCATE_EXISTING)) {
                volume.step();
            }
            FileChannel channel = FileChannel.open(real, options);
            if (creates) {
                volume.created(real, new VolatileVolume.File());
            }
            if (real.endsWith("ballast")) {
                // Its content means nothing, and its many writes would be where most lives stop.
                return channel;
            }
            VolatileVolume.Node node = volume.find(real);
            if (options.contains(TRUNCATE_EXISTING)) {
                volume.truncated((VolatileVolume.File) node, 0);
            }
            return new WatchedChannel(channel, volume, node);
        }
    }

    @Override
    public SeekableByteChannel newByteChannel(
            Path path, Set<? extends OpenOption> options, FileAttribute<?>... attributes) throws IOException {
        return newFileChannel(path, options);
    }

    @Override
    public void createDirectory(Path dir, FileAttribute<?>... attributes) throws IOException {
        synchronized (volume) {
            volume.step();
            volume.created(Files.createDirectory(unwrap(dir)), new VolatileVolume.Folder());
        }
    }

    @Override
    public void delete(Path path) throws IOException {
        synchronized (volume) {
            volume.step();
            Files.delete(unwrap(path));
            volume.deleted(unwrap(path));
        }
    }

    @Override
    public void move(Path from, Path to, CopyOption... options) throws IOException {
        synchronized (volume) {
            volume.step();
            volume.moved(unwrap(from), Files.move(unwrap(from), unwrap(to), options));
        }
    }

    @Override
    @SuppressWarnings("StreamResourceLeak") // The caller closes it.
    public DirectoryStream<Path> newDirectoryStream(Path dir, DirectoryStream.Filter<? super Path> filter)
            throws IOException {
        DirectoryStream<Path> entries = Files.newDirectoryStream(unwrap(dir), filter);
        return new DirectoryStream<>() {
            @Override
            public Iterator<Path> iterator() {
                return Iterators.transform(entries.iterator(), WatchedFileSystem.this::watch);
            }

            @Override
            public void close() throws IOException {
                entries.close();
            }
        };
    }

    @Override
    public FileStore getFileStore(Path path) throws IOException {
        return Files.getFileStore(unwrap(path));
    }

    @Override
    public void checkAccess(Path path, AccessMode... modes) throws IOException {
        unwrap(path).getFileSystem().provider().checkAccess(unwrap(path), modes);
    }

    @Override
    public <A extends BasicFileAttributes> A readAttributes(Path path, Class<A> type, LinkOption... options)
            throws IOException {
        return Files.readAttributes(unwrap(path), type, options);
    }

    @Override
    public String getScheme() {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem newFileSystem(URI uri, Map<String, ?> env) {
        throw new UnsupportedOperationException();
    }

    @Override
    public FileSystem getFileSystem(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Path getPath(URI uri) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void copy(Path from, Path to, CopyOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isSameFile(Path one, Path other) {
        throw new UnsupportedOperationException();
    }

    @Override
    public boolean isHidden(Path path) {
        throw new UnsupportedOperationException();
    }

    @Override
    public <V extends FileAttributeView> V getFileAttributeView(Path path, Class<V> type, LinkOption... options) {
        return Files.getFileAttributeView(unwrap(path), type, options);
    }

    @Override
    public Map<String, Object> readAttributes(Path path, String attributes, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void setAttribute(Path path, String attribute, Object value, LinkOption... options) {
        throw new UnsupportedOperationException();
    }

    private final class Watched extends FileSystem {
        @Override
        public FileSystemProvider provider() {
            return WatchedFileSystem.this;
        }

        @Override
        public PathMatcher getPathMatcher(String pattern) {
            return Path.of("").getFileSystem().getPathMatcher(pattern);
        }

        @Override
        public void close() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isOpen() {
            throw new UnsupportedOperationException();
        }

        @Override
        public boolean isReadOnly() {
            throw new UnsupportedOperationException();
        }

        @Override
        public String getSeparator() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Iterable<Path> getRootDirectories() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Iterable<FileStore> getFileStores() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Set<String> supportedFileAttributeViews() {
            throw new UnsupportedOperationException();
        }

        @Override
        public Path getPath(String first, String... more) {
            throw new UnsupportedOperationException();
        }

        @Override
        public UserPrincipalLookupService getUserPrincipalLookupService() {
            throw new UnsupportedOperationException();
        }

        @Override
        public WatchService newWatchService() {
            throw new UnsupportedOperationException();
        }
    }
}
