package dev.meander.check.history;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ValuesTest {
    @Test
    void onlyAWholeValueGetsItsShortFormBack() {
        String whole = Values.expand("w7~5000");
        assertThat(whole).hasSize(5000);
        assertThat(Values.shorten(whole)).isEqualTo("w7~5000");
        assertThat(Values.shorten(whole.substring(0, 4992))).isNotEqualTo("w7~5000");
        assertThat(Values.shorten(whole.substring(0, 4999) + "x")).isNotEqualTo("w7~5000");
        assertThat(Values.shorten(Values.expand("w7"))).isEqualTo("w7");
    }
}
