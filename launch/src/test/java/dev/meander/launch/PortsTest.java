package dev.meander.launch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortsTest {
    @Test
    void aChosenPortCanBeListenedOnButNotChosenAgainOrGivenToAConnection() {
        String address = Ports.anyFree();
        int port = HostAndPort.fromString(address).getPort();
        assertThat(Ports.isFree(address)).isTrue();
        assertThat(Ports.claim(port)).isFalse();
        assertThat(port).isLessThan(32_768);
    }

    @Test
    void aPortThatIsListenedOnIsNotChosen() throws IOException {
        try (ServerSocket other = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"))) {
            assertThat(Ports.claim(other.getLocalPort())).isFalse();
        }
    }
}
