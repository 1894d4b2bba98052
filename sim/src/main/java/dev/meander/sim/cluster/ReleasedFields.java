package dev.meander.sim.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.io.Resources;
import com.google.protobuf.Descriptors.EnumValueDescriptor;
import com.google.protobuf.Descriptors.GenericDescriptor;
import dev.meander.server.range.state.Commands;
import dev.meander.sim.world.Violation;
import dev.meander.wire.LogEntry;
import dev.meander.wire.Message;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * The fields that the last release knows. A simulated old build is this code, and reads all the others too. A real one
 * refuses a request that has one, and halts at a logged command that does.
 */
public final class ReleasedFields {
    /** Each line of the file is the name of a message or an enum, and the numbers of its fields or values. */
    private static final ImmutableSetMultimap<String, String> KNOWN = read();

    private ReleasedFields() {}

    private static ImmutableSetMultimap<String, String> read() {
        ImmutableSetMultimap.Builder<String, String> known = ImmutableSetMultimap.builder();
        try {
            for (String line :
                    Resources.readLines(Resources.getResource(ReleasedFields.class, "fields-0.7.0.txt"), UTF_8)) {
                List<String> words = Splitter.on(' ').splitToList(line);
                known.putAll("meander." + words.getFirst(), words.subList(1, words.size()));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return known.build();
    }

    /** Of a message that is sent while the cluster version is still the old one. */
    public static void check(Message message, boolean fromClient) {
        if (fromClient) {
            walk(message, true);
        } else if (message.hasPeer()) {
            walk(message.getPeer(), false);
        }
    }

    private static void walk(com.google.protobuf.Message message, boolean mustBeKnown) {
        if (message instanceof LogEntry entry && !entry.getCommand().isEmpty()) {
            walk(Commands.of(entry.getCommand()), true);
        }
        message.getAllFields().forEach((field, value) -> {
            if (mustBeKnown) {
                requireKnown(field.getContainingType(), field.getNumber(), field);
            }
            for (Object each : value instanceof List<?> list ? list : List.of(value)) {
                if (each instanceof com.google.protobuf.Message nested) {
                    walk(nested, mustBeKnown);
                } else if (mustBeKnown && each instanceof EnumValueDescriptor constant) {
                    requireKnown(constant.getType(), constant.getNumber(), constant);
                }
            }
        });
    }

    private static void requireKnown(GenericDescriptor type, int number, GenericDescriptor member) {
        if (!KNOWN.containsEntry(type.getFullName(), String.valueOf(number))) {
            throw new Violation("upgrade", "the last release would not understand " + member.getFullName());
        }
    }
}
