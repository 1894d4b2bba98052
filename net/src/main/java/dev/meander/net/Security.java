package dev.meander.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Throwables;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.Multimap;
import dev.meander.net.FrameReader.BadFrameException;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.Link.Access;
import dev.meander.protocol.Principal;
import dev.meander.wire.Failure;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.OptionalSslHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** What a process proves to others, and what it asks of them. Immutable. */
public final class Security {
    private static final byte[] NO_TOKEN = {};
    private static final String TLS_1_3 = "TLSv1.3";
    private static final List<String> CIPHERS = List.of("TLS_AES_128_GCM_SHA256");

    private final boolean anyAddress;
    private final @Nullable SslContext dialling;
    private final byte[] token;
    private final @Nullable Serving serving;
    private final Supplier<Optional<String>> peerCheck;

    /** Browsers would prompt for a certificate if asked for one, so the gateway's context does not ask. */
    private record Serving(SslContext links, SslContext gateway, Multimap<Access, byte[]> tokenDigests) {}

    private Security(boolean anyAddress, @Nullable SslContext dialling, byte[] token, @Nullable Serving serving) {
        this(anyAddress, dialling, token, serving, Optional::empty);
    }

    private Security(
            boolean anyAddress,
            @Nullable SslContext dialling,
            byte[] token,
            @Nullable Serving serving,
            Supplier<Optional<String>> peerCheck) {
        this.anyAddress = anyAddress;
        this.dialling = dialling;
        this.token = token;
        this.serving = serving;
        this.peerCheck = peerCheck;
    }

    /** No TLS and no tokens. Listens on loopback only. */
    public static Security none() {
        return new Security(false, null, NO_TOKEN, null);
    }

    /** No TLS and no tokens, on any address: whoever can connect can do anything. */
    public static Security insecure() {
        return new Security(true, null, NO_TOKEN, null);
    }

    /** Reads one of the folders that {@link Credentials#create} made: a node's or a client's. */
    public static Security load(Path folder) {
        if (!Files.isRegularFile(folder.resolve(CredentialFiles.AUTHORITY))) {
            throw new IllegalArgumentException("there is no " + CredentialFiles.AUTHORITY + " in " + folder
                    + "; give one of the credentials' folders: node, read, write or admin");
        }
        try {
            File authority = folder.resolve(CredentialFiles.AUTHORITY).toFile();
            SslContextBuilder dialling = SslContextBuilder.forClient()
                    .trustManager(authority)
                    .protocols(TLS_1_3)
                    .ciphers(CIPHERS);
            File key = folder.resolve(CredentialFiles.KEY).toFile();
            if (!key.exists()) {
                String token = Files.readString(folder.resolve(CredentialFiles.TOKEN));
                return new Security(false, dialling.build(), token.strip().getBytes(UTF_8), null);
            }
            File certificate = folder.resolve(CredentialFiles.CERTIFICATE).toFile();
            Serving serving = new Serving(
                    SslContextBuilder.forServer(certificate, key)
                            .trustManager(authority)
                            .clientAuth(ClientAuth.OPTIONAL)
                            .protocols(TLS_1_3)
                            .ciphers(CIPHERS)
                            .build(),
                    SslContextBuilder.forServer(certificate, key).build(),
                    readDigests(folder));
            return new Security(true, dialling.keyManager(certificate, key).build(), NO_TOKEN, serving);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot read the credentials in " + folder + ": " + e, e);
        }
    }

    /** The check runs whenever a dialled link has connected, before anything is sent. If it gives a reason, the link is closed. */
    public Security withPeerCheck(Supplier<Optional<String>> check) {
        return new Security(anyAddress, dialling, token, serving, check);
    }

    /** Resolves {@code host:port}, and throws {@link IllegalArgumentException} if listening there would be unsafe. */
    public InetSocketAddress listenAddress(String address) {
        if (dialling != null && serving == null) {
            throw new IllegalArgumentException("listening needs the node folder of the credentials, not a client's");
        }
        InetSocketAddress named = Sockets.parse(address);
        InetSocketAddress local = new InetSocketAddress(named.getHostString(), named.getPort());
        if (local.isUnresolved()) {
            throw new IllegalArgumentException("cannot listen on " + address + ": unknown host");
        }
        if (!anyAddress && !local.getAddress().isLoopbackAddress()) {
            throw new IllegalArgumentException("refusing to listen on " + address + " without credentials, since anyone"
                    + " who can reach it could read and change everything; give --credentials, or --insecure");
        }
        return local;
    }

    /** TLS for a gateway's own protocols; null without a node's credentials. */
    public @Nullable SslContext serverTls() {
        return serving == null ? null : serving.gateway;
    }

    public boolean requiresToken() {
        return dialling != null;
    }

    /** What the token's bearer may do: null for nothing, and everything where no token is required. */
    public @Nullable Access access(@Nullable String token) {
        if (!requiresToken()) {
            return Access.PEER;
        }
        if (serving == null || token == null) {
            return null;
        }
        byte[] digest = AccessGrants.digest(token);
        Access granted = null;
        for (Map.Entry<Access, byte[]> known : serving.tokenDigests.entries()) {
            if (MessageDigest.isEqual(digest, known.getValue())) {
                granted = known.getKey();
            }
        }
        return granted;
    }

    /** Whom a token of the credentials or of a grant stands for, as of each time that it is asked. Null for any other. */
    public @Nullable Supplier<Principal> bearerOf(@Nullable String token, AccessGrants grants) {
        Access access = access(token);
        if (access != null) {
            return () -> Principal.of(access);
        }
        return token == null ? null : grants.bearerOf(token);
    }

    byte[] token() {
        return token;
    }

    Optional<String> whyWrongPeer() {
        return peerCheck.get();
    }

    void secureDialled(Channel channel) {
        if (dialling != null) {
            channel.pipeline().addFirst(dialling.newHandler(channel.alloc(), CredentialFiles.NODE_NAME, -1));
        }
    }

    void secureAccepted(Channel channel) {
        if (serving != null) {
            // A caller without TLS gets as far as admit(), to be told what it lacks.
            channel.pipeline().addFirst(new OptionalSslHandler(serving.links) {
                @Override
                protected SslHandler newSslHandler(ChannelHandlerContext context, SslContext tls) {
                    return new TlsHandler(tls, context.alloc());
                }
            });
        }
    }

    Supplier<Principal> admit(Channel channel, String token, AccessGrants grants) throws BadFrameException {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (!requiresToken() || (tls != null && showedCertificate(tls))) {
            return () -> Principal.of(Access.PEER);
        }
        if (tls == null) {
            throw new BadFrameException(Failure.Code.UNAUTHORIZED, "this server needs credentials: TLS and a token");
        }
        if (grants.cannotJudge(token)) {
            throw new BadFrameException(Failure.Code.UNAVAILABLE, AccessGrants.NOT_LOADED);
        }
        Supplier<Principal> bearer = bearerOf(token, grants);
        if (bearer == null) {
            throw new BadFrameException(Failure.Code.UNAUTHORIZED, "the token is not one of this cluster's");
        }
        return bearer;
    }

    /** Why a link failed, without the dump of its input that Netty puts in some messages. */
    static String explain(Throwable failure) {
        for (Throwable cause : Throwables.getCausalChain(failure)) {
            if (cause instanceof NotSslRecordException) {
                return "unauthorized: this end has credentials, but the other does not use TLS";
            }
            if (cause.getClass() == SSLHandshakeException.class) {
                return "unauthorized: TLS failed, perhaps with another cluster's credentials: "
                        + SocketLink.describe(cause);
            }
        }
        return SocketLink.describe(failure);
    }

    private static boolean showedCertificate(SslHandler tls) {
        try {
            return tls.engine().getSession().getPeerCertificates().length > 0;
        } catch (SSLPeerUnverifiedException none) {
            return false;
        }
    }

    /** A file has one on each line: two, while credentials are being replaced. */
    private static Multimap<Access, byte[]> readDigests(Path folder) throws IOException {
        Multimap<Access, byte[]> digests = ArrayListMultimap.create();
        for (Access access : CredentialFiles.CLIENTS) {
            Path file = folder.resolve(CredentialFiles.digestFile(access));
            try {
                for (String line : Files.readAllLines(file)) {
                    digests.put(access, HexFormat.of().parseHex(line.strip()));
                }
            } catch (IllegalArgumentException e) {
                throw new IOException(file + " does not hold a SHA-256 digest in hexadecimal");
            }
        }
        return digests;
    }
}
