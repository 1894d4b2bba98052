package dev.meander.files;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Whether a file exists. {@code Files.exists} also says no when it cannot tell, as in a folder that it may not read. */
public final class Presence {
    private Presence() {}

    public static boolean exists(Path path) throws IOException {
        try {
            path.getFileSystem().provider().checkAccess(path);
            return true;
        } catch (NoSuchFileException absent) {
            return false;
        }
    }
}
