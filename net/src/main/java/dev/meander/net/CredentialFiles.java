package dev.meander.net;

import dev.meander.protocol.Link.Access;
import java.util.List;
import java.util.Locale;

/** What the writer and the reader of credentials agree on. */
final class CredentialFiles {
    static final String AUTHORITY = "ca.pem";
    static final String CERTIFICATE = "node.pem";
    static final String KEY = "node.key";
    static final String TOKEN = "token";
    static final List<Access> CLIENTS = List.of(Access.READ, Access.WRITE, Access.ADMIN);

    /** Every node's certificate carries this name, so that nodes may have any address. */
    static final String NODE_NAME = "node.meander.internal";

    private CredentialFiles() {}

    static String folder(Access access) {
        return access.name().toLowerCase(Locale.ROOT);
    }

    static String digestFile(Access access) {
        return folder(access) + ".sha256";
    }
}
