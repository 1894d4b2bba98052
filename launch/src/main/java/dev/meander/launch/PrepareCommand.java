package dev.meander.launch;

import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;

/** For an image or a package, whose servers cannot write to their installation. */
@Command(name = "prepare", description = "Make the cache with which this installation's servers start sooner.")
public final class PrepareCommand implements Callable<Integer> {
    @Override
    public Integer call() throws IOException {
        AotCache.ofInstallation()
                .orElseThrow(
                        () -> new LaunchException(
                                "Java uses no such cache with ZGC, -Xshare or another archive of classes; leave those flags out"))
                .makeNow();
        return 0;
    }
}
