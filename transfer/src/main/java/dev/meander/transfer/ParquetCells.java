package dev.meander.transfer;

import com.google.common.base.Utf8;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.temporal.JulianFields;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.parquet.column.ColumnDescriptor;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntervalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.JsonLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** Parquet's values as what JSON has. Dates and times become ISO 8601 texts, and bytes hexadecimal ones. */
final class ParquetCells {
    private static final Pattern DURATION = Pattern.compile("(?:timedelta64|duration)\\[(\\w+)]");
    private static final Pattern PERIOD = Pattern.compile("period\\[(.+)]");

    /** By column: how to write the numbers that only pandas' metadata explains. Bare, they would pass for seconds or counts. */
    private final IdentityHashMap<Type, LongFunction<String>> ofPandas = new IdentityHashMap<>();

    /** By column of timestamps with a zone. */
    private final IdentityHashMap<Type, Integer> digits = new IdentityHashMap<>();

    ParquetCells(MessageType schema, Map<String, String> about, Supplier<Stream<ParquetPages>> groups) {
        for (JsonNode column :
                JsonValue.JSON.readTree(about.getOrDefault("pandas", "{}")).path("columns")) {
            String name = column.path("field_name").asString(column.path("name").asString(""));
            if (schema.containsField(name)) {
                explain(schema.getType(name), column.path("numpy_type").asString(""));
            }
        }
        for (ColumnDescriptor column : schema.getColumns()) {
            if (column.getPrimitiveType().getLogicalTypeAnnotation() instanceof TimestampLogicalTypeAnnotation stamp
                    && stamp.isAdjustedToUTC()) {
                digits.put(column.getPrimitiveType(), ParquetTimes.digits(column, stamp.getUnit(), groups.get()));
            }
        }
    }

    private void explain(Type column, String pandasType) {
        Matcher duration = DURATION.matcher(pandasType);
        Matcher period = PERIOD.matcher(pandasType);
        if (duration.lookingAt()) {
            // fastparquet stores it as a time of day, in a unit of its own.
            String unit = column.getLogicalTypeAnnotation() instanceof TimeLogicalTypeAnnotation time
                    ? switch (time.getUnit()) {
                        case MILLIS -> "ms";
                        case MICROS -> "us";
                        case NANOS -> "ns";
                    }
                    : duration.group(1);
            ofPandas.put(column, count -> count + " " + unit);
        } else if (period.matches()) {
            ofPandas.put(column, count -> ParquetTimes.period(count, period.group(1)));
        }
    }

    Map<String, @Nullable Object> members(Group group) {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        for (int field = 0; field < group.getType().getFieldCount(); field++) {
            members.put(group.getType().getFieldName(field), cell(group, field));
        }
        return members;
    }

    private @Nullable Object cell(Group group, int field) {
        int count = group.getFieldRepetitionCount(field);
        if (!group.getType().getType(field).isRepetition(Type.Repetition.REPEATED)) {
            return count == 0 ? null : one(group, field, 0);
        }
        List<@Nullable Object> all = new ArrayList<>();
        for (int i = 0; i < count; i++) {
            all.add(one(group, field, i));
        }
        return all;
    }

    private @Nullable Object one(Group group, int field, int i) {
        Type type = group.getType().getType(field);
        LogicalTypeAnnotation meaning = type.getLogicalTypeAnnotation();
        if (!type.isPrimitive()) {
            return nested(group.getGroup(field, i), meaning);
        }
        return switch (type.asPrimitiveType().getPrimitiveTypeName()) {
            case BOOLEAN -> group.getBoolean(field, i);
            case FLOAT -> floating(group.getFloat(field, i));
            case DOUBLE -> floating(group.getDouble(field, i));
            case INT32 -> whole(group.getInteger(field, i), type);
            case INT64 -> whole(group.getLong(field, i), type);
            case BINARY, FIXED_LEN_BYTE_ARRAY -> bytes(group.getBinary(field, i), meaning);
            case INT96 -> {
                NanoTime time = NanoTime.fromBinary(group.getInt96(field, i));
                yield ParquetTimes.timestamp(
                        LocalDate.EPOCH
                                .with(JulianFields.JULIAN_DAY, time.getJulianDay())
                                .atStartOfDay()
                                .plusNanos(time.getTimeOfDayNanos()),
                        0);
            }
        };
    }

    private @Nullable Object nested(Group group, @Nullable LogicalTypeAnnotation meaning) {
        if (meaning instanceof MapLogicalTypeAnnotation) {
            Map<String, @Nullable Object> map = new LinkedHashMap<>();
            for (int i = 0; i < group.getFieldRepetitionCount(0); i++) {
                Group entry = group.getGroup(0, i);
                Object key = cell(entry, 0);
                map.put(
                        key instanceof BigDecimal number ? number.toPlainString() : String.valueOf(key),
                        entry.getType().getFieldCount() > 1 ? cell(entry, 1) : null);
            }
            return map;
        } else if (!(meaning instanceof ListLogicalTypeAnnotation)) {
            return members(group);
        }
        Type entries = group.getType().getType(0);
        if (entries.isPrimitive() || entries.asGroupType().getFieldCount() > 1) {
            return cell(group, 0);
        }
        List<@Nullable Object> list = new ArrayList<>();
        for (int i = 0; i < group.getFieldRepetitionCount(0); i++) {
            list.add(cell(group.getGroup(0, i), 0));
        }
        return list;
    }

    /** Its text may become an id, so a whole number has all its digits, and no exponent. Pandas writes NaN for what is missing. */
    private static @Nullable Number floating(Number number) {
        double size = Math.abs(number.doubleValue());
        if (Double.isNaN(size)) {
            return null;
        } else if (size == Math.rint(size)) {
            return size >= 0x1p63 || Double.compare(number.doubleValue(), -0.0) == 0
                    ? number
                    : (Number) number.longValue();
        }
        boolean hasExponent = size >= 1e7 || (size < 1e-3 && size >= 1e-9);
        return hasExponent ? new BigDecimal(number.toString()).stripTrailingZeros() : number;
    }

    private static BigDecimal decimal(BigDecimal number) {
        BigDecimal shortest = number.stripTrailingZeros();
        return shortest.scale() <= 0 ? shortest : number;
    }

    private Object whole(long number, Type column) {
        LongFunction<String> explained = ofPandas.get(column);
        if (explained != null) {
            return explained.apply(number);
        }
        return switch (column.getLogicalTypeAnnotation()) {
            case DecimalLogicalTypeAnnotation decimal -> decimal(BigDecimal.valueOf(number, decimal.getScale()));
            case IntLogicalTypeAnnotation width
            when !width.isSigned() ->
                new BigInteger(Long.toUnsignedString(width.getBitWidth() < 64 ? number & 0xFFFFFFFFL : number));
            case DateLogicalTypeAnnotation _ -> LocalDate.ofEpochDay(number).toString();
            case TimeLogicalTypeAnnotation time -> ParquetTimes.clock(ParquetTimes.duration(number, time.getUnit()), 0);
            case TimestampLogicalTypeAnnotation stamp ->
                ParquetTimes.timestamp(
                                LocalDate.EPOCH.atStartOfDay().plus(ParquetTimes.duration(number, stamp.getUnit())),
                                digits.getOrDefault(column, 0))
                        + (stamp.isAdjustedToUTC() ? "Z" : "");
            case null, default -> number;
        };
    }

    private static @Nullable Object bytes(Binary bytes, @Nullable LogicalTypeAnnotation meaning) {
        return switch (meaning) {
            case StringLogicalTypeAnnotation _, EnumLogicalTypeAnnotation _, JsonLogicalTypeAnnotation _ ->
                Utf8.isWellFormed(bytes.getBytesUnsafe())
                        ? bytes.toStringUsingUTF8()
                        : String.valueOf(Rows.UNDECODABLE);
            case DecimalLogicalTypeAnnotation decimal ->
                decimal(new BigDecimal(new BigInteger(bytes.getBytes()), decimal.getScale()));
            case IntervalLogicalTypeAnnotation _ -> ParquetTimes.interval(bytes.getBytes());
            case Float16LogicalTypeAnnotation _ -> floating(Float.float16ToFloat(bytes.get2BytesLittleEndian()));
            case UUIDLogicalTypeAnnotation _ -> {
                ByteBuffer halves = ByteBuffer.wrap(bytes.getBytes());
                yield new UUID(halves.getLong(), halves.getLong()).toString();
            }
            case null, default -> HexFormat.of().formatHex(bytes.getBytesUnsafe());
        };
    }
}
