package dev.meander.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.meander.client.Write;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ReadAheadTest {
    @Test
    void everyRowBeforeAFailureComesInOrder() {
        List<Long> lines = new ArrayList<>();
        ReadAhead.Source source = sink -> {
            LongStream.range(0, 20_000).mapToObj(ReadAheadTest::row).forEach(sink);
            throw new IOException("cut short");
        };
        assertThatThrownBy(() -> ReadAhead.copy(source, row -> lines.add(row.line())))
                .isInstanceOf(IOException.class)
                .hasMessage("cut short");
        assertThat(lines).isEqualTo(LongStream.range(0, 20_000).boxed().toList());
    }

    @Test
    void aSinkThatFailsEndsTheReading() throws InterruptedException {
        CompletableFuture<Thread> reader = new CompletableFuture<>();
        ReadAhead.Source endless = sink -> {
            reader.complete(Thread.currentThread());
            LongStream.range(0, Long.MAX_VALUE).mapToObj(ReadAheadTest::row).forEach(sink);
        };
        assertThatThrownBy(() -> ReadAhead.copy(endless, row -> {
                    throw new IllegalArgumentException("refused");
                }))
                .hasMessage("refused");
        reader.join().join();
    }

    private static Row row(long line) {
        byte[] value = {};
        return new Row(line, "l", "id", 0, 0, value, Write.put("l", "id", 0, 0, value));
    }
}
