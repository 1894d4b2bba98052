package dev.meander.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import com.google.common.collect.ImmutableList;
import dev.meander.bench.traffic.Operation.Query;
import dev.meander.bench.world.Shard;
import dev.meander.geo.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ReplayTest {
    @TempDir
    Path dir;

    @Test
    void playsAtSpeedAfterAWarmUpOfQueriesOnly() throws IOException {
        Replay replay = replay("0,put,,a,1,2,,,\"x,y\"\n1000000,near,,,1,2,50,3,\n2000000,delete,default,a,,,,,\n");
        List<Operation> operations = ImmutableList.copyOf(replay.operations(0, 1));
        assertThat(operations)
                .extracting(Operation::atNanos)
                .endsWith(0L, 500_000_000L, 1_000_000_000L)
                .isSorted();
        assertThat(operations)
                .filteredOn(each -> each.atNanos() < 0)
                .isNotEmpty()
                .allMatch(Query.class::isInstance);
        assertThat(operations).contains(new Query(500_000_000, new Position(1, 2), 50, null, 3, false));
        assertThat(replay.number("default", "a")).isZero();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "4,delete,,a,,,,,|sorted",
                "9,move,,a,1,2,,,|op must be",
                "9,put,,a,91,2,,,|latitude",
                "9,near,,,1,2,,,|radius_m",
                "9,near,,,1,2,-1,,|radius",
                "9,near,,,1,2,1,x,|limit",
                "99999999999999,delete,,a,,,,,|--speed"
            })
    void namesTheLineAndTheCauseOfABadRow(String row, String cause) {
        assertThatIllegalArgumentException()
                .isThrownBy(() -> replay("5,put,,a,1,2,,,\n" + row))
                .withMessageContainingAll("line 3", cause);
    }

    private Replay replay(String rows) throws IOException {
        Path file =
                Files.writeString(dir.resolve("ops.csv"), "at_us,op,layer,id,lat,lon,radius_m,limit,value\n" + rows);
        return new Replay(file, 2, 3, Shard.WHOLE);
    }
}
