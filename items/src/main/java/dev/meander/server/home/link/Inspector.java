package dev.meander.server.home.link;

import com.google.protobuf.ByteString;

/** The sender of a check. */
public interface Inspector extends GroundCaller.Sender {
    /** In place of {@link #stepped}, for a check that has asked for the item's attributes and been passed. */
    void shown(ByteString attributes);
}
