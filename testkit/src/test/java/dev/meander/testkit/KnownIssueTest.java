package dev.meander.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class KnownIssueTest {
    @Test
    void theExpectedFailurePasses() {
        assertThatCode(() -> KnownIssue.shows(
                        "items lost",
                        () -> assertThat(List.of("a")).as("items lost").isEmpty()))
                .doesNotThrowAnyException();
    }

    @Test
    void anotherFailureFails() {
        IOException other = new IOException("no port");
        assertThatThrownBy(() -> KnownIssue.shows("items lost", () -> {
                    throw other;
                }))
                .isInstanceOf(AssertionError.class)
                .hasCause(other);
    }

    @Test
    void anIssueThatIsGoneFails() {
        assertThatThrownBy(() -> KnownIssue.shows("items lost", () -> {})).hasMessageContaining("is gone");
    }
}
