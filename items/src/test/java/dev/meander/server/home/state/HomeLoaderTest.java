package dev.meander.server.home.state;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import dev.meander.geo.Span;
import dev.meander.protocol.ItemName;
import dev.meander.server.home.state.HomeRow.Receipt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class HomeLoaderTest {
    private static final long EXPIRED = 10_000;

    @Test
    void aRowReadInPlaceKeepsItsDeadlineAndItsLiveReceipts() {
        SplittableRandom random = new SplittableRandom(1);
        Map<ItemName, HomeRow> rows = new HashMap<>();
        List<HomeTable> loaded = new ArrayList<>();
        HomeLoader loader = new HomeLoader(Span.HOMES, 100, EXPIRED, false, (table, _) -> loaded.add(table));
        for (int i = 0; i < 5000; i++) {
            ItemName name = ItemName.of("bikes".getBytes(UTF_8), ("bike-" + i).getBytes(UTF_8));
            HomeRow row = anyRow(random, EXPIRED - 2500 + i);
            rows.put(name, row.asLoaded(EXPIRED));
            byte[] bytes = Bytes.concat(new byte[3], name.bytes(), row.encode(), new byte[2]);
            loader.row(name.homeKey().cell(), 0, bytes, 3, 3 + name.bytes().length, bytes.length - 2);
        }
        loader.install();

        rows.forEach((name, row) -> assertThat(loaded.getFirst().get(name)).isEqualTo(row));
    }

    /** Stamps and versions fall on both sides of {@link #EXPIRED}. */
    private static HomeRow anyRow(SplittableRandom random, long version) {
        boolean exists = random.nextInt(8) > 0;
        List<Receipt> receipts = new ArrayList<>();
        if (!exists || random.nextBoolean()) {
            ByteString fields = random.nextInt(4) == 0 ? ByteString.copyFromUtf8("fields") : ByteString.EMPTY;
            receipts.add(new Receipt(7, EXPIRED + random.nextLong(-3, 3), version, exists, false, fields));
        }
        long deadline = exists && random.nextInt(4) == 0 ? random.nextLong(1, 1000) : 0;
        return new HomeRow(exists ? random.nextLong(1L << 40) : HomeRow.NOWHERE, version, deadline, receipts);
    }
}
