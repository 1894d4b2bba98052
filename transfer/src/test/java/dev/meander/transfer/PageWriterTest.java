package dev.meander.transfer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import dev.meander.client.Item;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class PageWriterTest {
    private static final List<Item> ITEMS = IntStream.range(0, 100)
            .mapToObj(i -> new Item("a", "id" + i, i / 2.0, i, new byte[] {(byte) (3 * i)}, 1))
            .toList();

    @ParameterizedTest
    @EnumSource(Format.class)
    void pagesMakeTheSameDocumentAsSingleItems(Format format) throws IOException {
        ByteArrayOutputStream expected = new ByteArrayOutputStream();
        ItemWriter single = ItemWriter.of(format, expected, ItemWriter.Width.FIELDS);
        ITEMS.forEach(single::write);
        single.finish();

        ByteArrayOutputStream written = new ByteArrayOutputStream();
        PageWriter pages = new PageWriter(format, written, ItemWriter.Width.FIELDS);
        for (List<Item> page : Lists.partition(ITEMS, 7)) {
            pages.accept(List.of());
            pages.accept(page);
        }
        pages.finish();

        assertThat(written.toByteArray()).isEqualTo(expected.toByteArray());
    }

    @Test
    void anItemThatALaterPageCannotHoldFailsTheDocument() {
        PageWriter pages = new PageWriter(Format.CSV, OutputStream.nullOutputStream(), ItemWriter.Width.PLAIN);
        pages.accept(ITEMS);
        pages.accept(List.of(new Item("a", "b", 1, 2, new byte[0], 1, Map.of("n", 1.0), null)));

        assertThatThrownBy(pages::finish)
                .isInstanceOf(UncheckedIOException.class)
                .hasMessageContaining("run it again");
    }
}
