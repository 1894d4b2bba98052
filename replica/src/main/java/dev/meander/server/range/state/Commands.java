package dev.meander.server.range.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.meander.protocol.UnknownFields;
import dev.meander.wire.Command;
import java.io.UncheckedIOException;

/** Reads the commands in a range's log. */
public final class Commands {
    private static final UnknownFields<Command> COMMANDS = new UnknownFields<>(Command.parser());

    private Commands() {}

    /**
     * The command shares the entry's bytes. One that is not wholly understood throws, which halts the server: other
     * replicas would apply what this one passed over.
     */
    public static Command of(ByteString logged) {
        try {
            Command command = COMMANDS.parseWithout(logged);
            String unknown = COMMANDS.dropped(command, logged);
            if (unknown != null) {
                throw new IllegalStateException("the log holds a command that this release does not know (" + unknown
                        + "); start this server with the release that the others run");
            }
            return command;
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException(e);
        }
    }
}
