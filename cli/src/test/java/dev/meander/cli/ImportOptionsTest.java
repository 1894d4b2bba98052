package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each option that a refusal names settles it. In the samples, {@code `} is a double quote and {@code ~} a line break. */
class ImportOptionsTest {
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "{`bikes`:{`a`:{`lat`:-1,`lon`:2}}}|8|--items=bikes.a",
                "{`on`:[{`id`:`a`,`lat`:-1,`lon`:2}],`off`:[{`id`:`b`}]}|8|--skip=off",
                "id,lat (local),lon~a,-1,2~|2|--assume-wgs84",
                "id,lat,lon,side~a,1,2,S~|2|--side-column=side",
                "id,lat (S),lon~a,1,2~|2|--south-positive",
                "id,lat,lon (W)~a,-1,-2~|2|--west-positive",
                "id,lat,lon,note~a,-1,2|8|--short-rows"
            })
    void settles(String text, int exit, String option) {
        byte[] file = text.replace('`', '"').replace('~', '\n').getBytes(UTF_8);
        Run.withInput(file, "import", "-", "--print").exits(exit, option.replaceFirst("=(.*)", " \"$1\""));

        assertThat(Run.withInput(file, "import", "-", "--print", option).ok().out())
                .isEqualTo("{\"layer\":\"default\",\"id\":\"a\",\"lat\":-1.0,\"lon\":2.0,\"value\":\"\"}\n");
    }
}
