package dev.meander.gateway.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.meander.client.ErrorCode;
import dev.meander.protocol.Principal;
import org.junit.jupiter.api.Test;

class GuardedClientTest {
    @Test
    void onlyAGrantThatIsKnownToBeRevokedIsRefusedForGood() {
        assertThat(GuardedClient.refusal(Principal.REVOKED.mayNot("read")).code())
                .isEqualTo(ErrorCode.UNAUTHORIZED);
        assertThat(GuardedClient.refusal(Principal.UNKNOWN.mayNot("read")).code())
                .isEqualTo(ErrorCode.UNAVAILABLE);
    }
}
