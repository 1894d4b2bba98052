package dev.meander.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.util.Arrays;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** One command, run in this process, and what it printed. */
record Run(int status, String out, String err) {
    static Run meander(Object... args) {
        return withInput(new byte[0], args);
    }

    static Run withInput(byte[] input, Object... args) {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        int status = Main.run(
                new Terminal(new ByteArrayInputStream(input), out, new PrintStream(err, true, UTF_8), false),
                Arrays.stream(args).map(Object::toString).toArray(String[]::new));
        return new Run(status, out.toString(UTF_8), err.toString(UTF_8));
    }

    Run ok() {
        return exits(Exit.OK, "");
    }

    Run exits(int expected, String saying) {
        assertThat(status).as("%s", this).isEqualTo(expected);
        assertThat(err).contains(saying).doesNotContain("\tat ");
        return this;
    }

    JsonNode json() {
        return new JsonMapper().readTree(out);
    }
}
