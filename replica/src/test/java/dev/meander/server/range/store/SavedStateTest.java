package dev.meander.server.range.store;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import dev.meander.protocol.Protocol;
import dev.meander.server.base.ClusterVersion;
import dev.meander.storage.Disk;
import dev.meander.wire.NodeRecord;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class SavedStateTest {
    @Test
    void aLaterReleasesFolderIsRefusedBeforeItsUnknownRecordsAreRead() {
        NodeRecord node = NodeRecord.newBuilder()
                .setFormat(SavedState.FORMAT)
                .setCluster(1)
                .setVersion(Protocol.SERVERS.versions.newest() + 1)
                .build();
        Disk.Recovered folder = new Disk.Recovered(
                ImmutableSortedMap.of(SavedState.NODE_RECORD, node.toByteArray(), 50L, new byte[8]), List.of(), false);

        assertThatThrownBy(() -> SavedState.read(folder, new Random(1)))
                .isInstanceOf(ClusterVersion.UnfitBuildException.class)
                .hasMessageContaining("a later release");
    }
}
