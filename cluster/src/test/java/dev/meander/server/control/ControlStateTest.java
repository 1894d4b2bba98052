package dev.meander.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.protocol.ClusterMap;
import dev.meander.storage.Changes;
import dev.meander.wire.AccessGrant;
import dev.meander.wire.AccessTable;
import dev.meander.wire.Command;
import dev.meander.wire.RangeMeta;
import dev.meander.wire.Server;
import java.util.List;
import org.junit.jupiter.api.Test;

class ControlStateTest {
    private static final Server LISTED =
            Server.newBuilder().setId(7).setAddress("old:1").setRevision(1).build();

    private final ClusterMap map = new ClusterMap(0);
    private final ControlState state =
            new ControlState(RangeMeta.newBuilder().addRoster(LISTED).build(), map);

    @Test
    void aChangeOfTheRosterOutranksTheRevisionThatAServerGaveItselfOnMoving() {
        map.learn(LISTED.toBuilder().setAddress("new:1").setRevision(2).build());

        enroll(LISTED.toBuilder().setState(Server.State.GONE).setRevision(1 << 16));

        assertThat(map.server(7).getState()).isEqualTo(Server.State.GONE);
    }

    @Test
    void theLaterEntryWinsWhenTwoLeadersProposeOneRevision() {
        enroll(LISTED.toBuilder().setAddress("new:1").setRevision(1 << 16));
        enroll(LISTED.toBuilder().setState(Server.State.DRAINING).setRevision(1 << 16));

        assertThat(map.server(7).getState()).isEqualTo(Server.State.DRAINING);
    }

    @Test
    void aGrantThatComesAgainAfterItsRevocationStaysRevoked() {
        AccessTable granted = AccessTable.newBuilder()
                .setId(1)
                .addGrants(AccessGrant.newBuilder().setName("a"))
                .build();
        AccessTable revoked = AccessTable.newBuilder().setId(2).setReplaces(1).build();
        for (AccessTable table : List.of(granted, revoked, granted)) {
            state.apply(Command.newBuilder().setAccess(table).build(), new Changes());
        }

        assertThat(new ControlState(state.meta(), map).access()).isEqualTo(revoked);
    }

    private void enroll(Server.Builder server) {
        state.apply(Command.newBuilder().setEnroll(server).build(), new Changes());
    }
}
