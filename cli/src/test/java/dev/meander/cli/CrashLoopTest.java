package dev.meander.cli;

import static dev.meander.cli.Run.meander;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Folders on which the release that wrote them cannot start, from {@code make-split-loop-archive}. Never write the archive again. */
@Timeout(180)
class CrashLoopTest {
    @TempDir
    Path dir;

    @Test
    void aSplitThatRanServersOutOfMemoryIsAppliedWithTheSameHeap() throws IOException {
        try (ArchivedServers servers = new ArchivedServers("split-loop-0.7.0.zip", 3, dir)) {
            servers.start(128, "--insecure");
            meander("status", "--wait=120", servers.join).ok();

            for (double offset : new double[] {0.001, 0.05, 0.099}) {
                assertThat(meander("containing", 48.8 + offset, 2.3 + offset, servers.join, "--timeout=60")
                                .ok()
                                .out()
                                .lines())
                        .hasSize(1200)
                        .doesNotHaveDuplicates();
            }
            assertThat(meander("export", "--json", "--layer=zones", servers.join, "--timeout=60")
                            .ok()
                            .out()
                            .lines())
                    .hasSize(1200);
            assertThat(servers.areAllRunning()).isTrue();
        }
    }
}
