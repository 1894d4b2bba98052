package dev.meander.transfer;

import com.google.common.base.Strings;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.Period;
import java.time.YearMonth;
import java.time.temporal.ChronoUnit;
import java.util.Iterator;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.column.ColumnReader;
import org.apache.parquet.column.impl.ColumnReaderImpl;
import org.apache.parquet.column.page.PageReader;
import org.apache.parquet.io.api.PrimitiveConverter;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;

/**
 * Parquet's times as ISO 8601 texts, which sort as the times do. So each has its seconds, and a fraction has 3, 6 or 9 digits. A
 * {@code Z} sorts after a point and after digits, so all the times of a column with a zone have as many.
 */
final class ParquetTimes {
    private ParquetTimes() {}

    static Duration duration(long number, TimeUnit unit) {
        return Duration.of(number, ChronoUnit.valueOf(unit.name()));
    }

    /** The fewest digits after the seconds that hold all of a column's timestamps. */
    static int digits(ColumnDescriptor column, TimeUnit unit, Stream<ParquetPages> groups) {
        int most = digits(duration(1, unit).toNanosPart());
        int digits = 0;
        for (Iterator<ParquetPages> rest = groups.iterator(); digits < most && rest.hasNext(); ) {
            PageReader pages = rest.next().getPageReader(column);
            ColumnReader values = new ColumnReaderImpl(column, pages, new PrimitiveConverter() {}, null);
            for (long left = pages.getTotalValueCount(); digits < most && left > 0; left--) {
                if (values.getCurrentDefinitionLevel() == column.getMaxDefinitionLevel()) {
                    digits = Math.max(
                            digits, digits(duration(values.getLong(), unit).toNanosPart()));
                }
                values.consume();
            }
        }
        return digits;
    }

    private static int digits(int nanos) {
        return nanos == 0 ? 0 : nanos % 1_000_000 == 0 ? 3 : nanos % 1000 == 0 ? 6 : 9;
    }

    static String timestamp(LocalDateTime time, int leastDigits) {
        return time.toLocalDate() + "T" + clock(Duration.between(LocalTime.MIDNIGHT, time.toLocalTime()), leastDigits);
    }

    /** It does not wrap: DuckDB has 24:00:00, and some writers store durations so. */
    static String clock(Duration time, int leastDigits) {
        Duration size = time.abs();
        int digits = Math.max(leastDigits, digits(size.toNanosPart()));
        return (time.isNegative() ? "-" : "") + padded(size.toHours(), 2) + ":" + padded(size.toMinutesPart(), 2) + ":"
                + padded(size.toSecondsPart(), 2)
                + (digits == 0 ? "" : "." + padded(size.toNanosPart(), 9).substring(0, digits));
    }

    private static String padded(long number, int digits) {
        return Strings.padStart(Long.toString(number), digits, '0');
    }

    /** Of months, days and milliseconds. */
    static String interval(byte[] stored) {
        ByteBuffer parts = ByteBuffer.wrap(stored).order(ByteOrder.LITTLE_ENDIAN);
        return Period.of(0, parts.getInt(), parts.getInt())
                + Duration.ofMillis(Integer.toUnsignedLong(parts.getInt()))
                        .toString()
                        .substring(1);
    }

    /** One of pandas, which counts them from 1970. */
    static String period(long count, String frequency) {
        return switch (frequency) {
            case "D" -> LocalDate.ofEpochDay(count).toString();
            case "M" -> YearMonth.from(LocalDate.EPOCH).plusMonths(count).toString();
            case "Q-DEC" -> (LocalDate.EPOCH.getYear() + Math.floorDiv(count, 4)) + "Q" + (Math.floorMod(count, 4) + 1);
            case "Y-DEC", "A-DEC" -> Long.toString(LocalDate.EPOCH.getYear() + count);
            default -> count + " period[" + frequency + "]";
        };
    }
}
