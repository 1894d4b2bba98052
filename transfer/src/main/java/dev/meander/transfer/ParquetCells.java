package dev.meander.transfer;

import com.google.common.base.Utf8;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.time.temporal.JulianFields;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.parquet.example.data.Group;
import org.apache.parquet.example.data.simple.NanoTime;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DateLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.DecimalLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.EnumLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.Float16LogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.IntLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.JsonLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.ListLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.MapLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.StringLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimeUnit;
import org.apache.parquet.schema.LogicalTypeAnnotation.TimestampLogicalTypeAnnotation;
import org.apache.parquet.schema.LogicalTypeAnnotation.UUIDLogicalTypeAnnotation;
import org.apache.parquet.schema.Type;
import org.jspecify.annotations.Nullable;

/** Parquet's values as what JSON has. Dates and times become ISO 8601 texts, and bytes hexadecimal ones. */
final class ParquetCells {
    private ParquetCells() {}

    static Map<String, @Nullable Object> members(Group group) {
        Map<String, @Nullable Object> members = new LinkedHashMap<>();
        for (int field = 0; field < group.getType().getFieldCount(); field++) {
            members.put(group.getType().getFieldName(field), cell(group, field));
        }
        return members;
    }

    private static @Nullable Object cell(Group group, int field) {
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

    private static @Nullable Object one(Group group, int field, int i) {
        Type type = group.getType().getType(field);
        LogicalTypeAnnotation meaning = type.getLogicalTypeAnnotation();
        if (!type.isPrimitive()) {
            return nested(group.getGroup(field, i), meaning);
        }
        return switch (type.asPrimitiveType().getPrimitiveTypeName()) {
            case BOOLEAN -> group.getBoolean(field, i);
            case FLOAT -> unlessNaN(group.getFloat(field, i));
            case DOUBLE -> unlessNaN(group.getDouble(field, i));
            case INT32 -> whole(group.getInteger(field, i), meaning);
            case INT64 -> whole(group.getLong(field, i), meaning);
            case BINARY, FIXED_LEN_BYTE_ARRAY -> bytes(group.getBinary(field, i), meaning);
            case INT96 -> {
                NanoTime time = NanoTime.fromBinary(group.getInt96(field, i));
                yield LocalDate.EPOCH
                        .with(JulianFields.JULIAN_DAY, time.getJulianDay())
                        .atStartOfDay()
                        .plusNanos(time.getTimeOfDayNanos())
                        .toString();
            }
        };
    }

    private static @Nullable Object nested(Group group, @Nullable LogicalTypeAnnotation meaning) {
        if (meaning instanceof MapLogicalTypeAnnotation) {
            Map<String, @Nullable Object> map = new LinkedHashMap<>();
            for (int i = 0; i < group.getFieldRepetitionCount(0); i++) {
                Group entry = group.getGroup(0, i);
                map.put(String.valueOf(cell(entry, 0)), entry.getType().getFieldCount() > 1 ? cell(entry, 1) : null);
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

    /** Pandas writes NaN for what is missing. */
    private static @Nullable Number unlessNaN(Number number) {
        return Double.isNaN(number.doubleValue()) ? null : number;
    }

    private static Object whole(long number, @Nullable LogicalTypeAnnotation meaning) {
        return switch (meaning) {
            case DecimalLogicalTypeAnnotation decimal -> BigDecimal.valueOf(number, decimal.getScale());
            case IntLogicalTypeAnnotation width
            when !width.isSigned() ->
                new BigInteger(Long.toUnsignedString(width.getBitWidth() < 64 ? number & 0xFFFFFFFFL : number));
            case DateLogicalTypeAnnotation _ -> LocalDate.ofEpochDay(number).toString();
            case TimeLogicalTypeAnnotation time ->
                LocalTime.MIDNIGHT.plus(duration(number, time.getUnit())).toString();
            case TimestampLogicalTypeAnnotation stamp -> {
                Instant instant = Instant.EPOCH.plus(duration(number, stamp.getUnit()));
                yield (stamp.isAdjustedToUTC() ? instant : LocalDateTime.ofInstant(instant, ZoneOffset.UTC)).toString();
            }
            case null, default -> number;
        };
    }

    private static Duration duration(long number, TimeUnit unit) {
        return Duration.of(number, ChronoUnit.valueOf(unit.name()));
    }

    private static @Nullable Object bytes(Binary bytes, @Nullable LogicalTypeAnnotation meaning) {
        return switch (meaning) {
            case StringLogicalTypeAnnotation _, EnumLogicalTypeAnnotation _, JsonLogicalTypeAnnotation _ ->
                Utf8.isWellFormed(bytes.getBytesUnsafe())
                        ? bytes.toStringUsingUTF8()
                        : String.valueOf(Rows.UNDECODABLE);
            case DecimalLogicalTypeAnnotation decimal ->
                new BigDecimal(new BigInteger(bytes.getBytes()), decimal.getScale());
            case Float16LogicalTypeAnnotation _ -> unlessNaN(Float.float16ToFloat(bytes.get2BytesLittleEndian()));
            case UUIDLogicalTypeAnnotation _ -> {
                ByteBuffer halves = ByteBuffer.wrap(bytes.getBytes());
                yield new UUID(halves.getLong(), halves.getLong()).toString();
            }
            case null, default -> HexFormat.of().formatHex(bytes.getBytesUnsafe());
        };
    }
}
