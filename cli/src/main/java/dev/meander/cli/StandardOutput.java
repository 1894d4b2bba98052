package dev.meander.cli;

import java.io.BufferedOutputStream;
import java.io.FileDescriptor;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** The process's own, for a {@link Terminal}. */
final class StandardOutput extends BufferedOutputStream implements Terminal.Syncable {
    StandardOutput() {
        super(new FileOutputStream(FileDescriptor.out), 1 << 16);
    }

    @Override
    public void sync() throws IOException {
        if (Files.isRegularFile(Path.of("/dev/stdout"))) {
            FileDescriptor.out.sync();
        }
    }
}
