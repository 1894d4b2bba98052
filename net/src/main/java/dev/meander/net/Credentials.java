package dev.meander.net;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.meander.files.Durable;
import dev.meander.files.OwnerOnly;
import dev.meander.protocol.AccessGrants;
import dev.meander.protocol.Link.Access;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.InputStream;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collection;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/**
 * Makes a cluster's credentials: a folder {@code node} for servers and gateways, and {@code read}, {@code write} and
 * {@code admin} for clients. The authority's key is never written, so it signs no second certificate. Needs Bouncy
 * Castle's bcpkix, which nothing else here does.
 */
public final class Credentials {
    /** RFC 5280's date for no expiry. TLS checks dates by the wall clock, which may be anything. */
    private static final Instant NEVER = Instant.parse("9999-12-31T23:59:59Z");

    private static final X500Name NODE = new X500Name("CN=" + CredentialFiles.NODE_NAME);
    private static final String NODE_FOLDER = "node";
    private static final SecureRandom RANDOM = new SecureRandom();

    private Credentials() {}

    public static void create(Path dir) throws IOException {
        create(dir, List.of());
    }

    /** The hosts are the names and addresses, besides loopback, under which HTTP and Redis clients reach gateways. */
    public static void create(Path dir, List<String> hosts) throws IOException {
        Durable.createDirectories(dir);
        try (Stream<Path> present = Files.list(dir)) {
            if (present.findAny().isPresent()) {
                throw new IOException(dir + " is not empty; credentials are never overwritten");
            }
        }
        try {
            write(dir, hosts);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot make certificates: " + e.getMessage(), e);
        }
    }

    /**
     * Makes new credentials, and with them two stages by which a running cluster gets there from those in its present
     * node folder, one process at a time. Each stage works with the one before it and the one after. In {@code 1} nodes
     * trust both and show the old; in {@code 2} nodes and clients trust both and show the new.
     *
     * @param hosts none for those of the present certificate
     */
    public static void createReplacing(Path oldNode, Path dir, List<String> hosts) throws IOException {
        if (Security.load(oldNode).serverTls() == null) {
            throw new IllegalArgumentException(oldNode + " is a client's folder; give the one that the servers use");
        }
        create(dir, hosts.isEmpty() ? hostsOf(oldNode) : hosts);
        Path newNode = dir.resolve(NODE_FOLDER);
        String authorities = both(oldNode, newNode, CredentialFiles.AUTHORITY);
        for (Path shown : List.of(oldNode, newNode)) {
            Path stage = createPrivate(dir.resolve(shown.equals(oldNode) ? "1" : "2"));
            Path node = folder(stage.resolve(NODE_FOLDER), authorities);
            copy(shown, node, CredentialFiles.CERTIFICATE);
            copy(shown, node, CredentialFiles.KEY);
            for (Access access : CredentialFiles.CLIENTS) {
                String digests = CredentialFiles.digestFile(access);
                writePrivate(node.resolve(digests), both(oldNode, newNode, digests));
            }
        }
        for (Access access : CredentialFiles.CLIENTS) {
            String name = CredentialFiles.folder(access);
            copy(dir.resolve(name), folder(dir.resolve("2").resolve(name), authorities), CredentialFiles.TOKEN);
        }
    }

    /** Makes a client's folder for a token, which trusts the same authorities as another folder. */
    public static void createClient(Path dir, Path like, String token) throws IOException {
        String authorities = Files.readString(like.resolve(CredentialFiles.AUTHORITY));
        writePrivate(folder(dir, authorities).resolve(CredentialFiles.TOKEN), token + "\n");
    }

    private static String both(Path one, Path other, String file) throws IOException {
        return Files.readString(one.resolve(file)).strip() + "\n" + Files.readString(other.resolve(file));
    }

    private static void copy(Path from, Path to, String file) throws IOException {
        writePrivate(to.resolve(file), Files.readString(from.resolve(file)));
    }

    private static List<String> hostsOf(Path node) throws IOException {
        try (InputStream in = Files.newInputStream(node.resolve(CredentialFiles.CERTIFICATE))) {
            X509Certificate certificate =
                    (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
            return Objects.<Collection<List<?>>>requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of())
                    .stream()
                    .map(name -> name.get(1).toString())
                    .toList();
        } catch (CertificateException e) {
            throw new IOException("cannot read the certificate in " + node + ": " + e.getMessage(), e);
        }
    }

    private static void write(Path dir, List<String> hosts)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        KeyPairGenerator keys = KeyPairGenerator.getInstance("EC");
        keys.initialize(256);
        KeyPair authorityKeys = keys.generateKeyPair();
        KeyPair nodeKeys = keys.generateKeyPair();
        ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
        KeyPurposeId[] bothEnds = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        // Some clients tell the authorities that they trust apart by name alone.
        X500Name issuer = new X500Name("CN=Meander cluster authority " + Long.toHexString(RANDOM.nextLong()));
        byte[] authority = certificate(issuer, authorityKeys, issuer, authorityKeys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
                .build(signer)
                .getEncoded();
        byte[] certificate = certificate(NODE, nodeKeys, issuer, authorityKeys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(bothEnds))
                .addExtension(Extension.subjectAlternativeName, false, names(hosts))
                .build(signer)
                .getEncoded();

        Path node = folder(dir.resolve(NODE_FOLDER), pem("CERTIFICATE", authority));
        writePrivate(node.resolve(CredentialFiles.CERTIFICATE), pem("CERTIFICATE", certificate));
        writePrivate(
                node.resolve(CredentialFiles.KEY),
                pem("PRIVATE KEY", nodeKeys.getPrivate().getEncoded()));
        for (Access access : CredentialFiles.CLIENTS) {
            byte[] secret = new byte[32];
            RANDOM.nextBytes(secret);
            String token = HexFormat.of().formatHex(secret);
            Path client = folder(dir.resolve(CredentialFiles.folder(access)), pem("CERTIFICATE", authority));
            writePrivate(client.resolve(CredentialFiles.TOKEN), token + "\n");
            writePrivate(
                    node.resolve(CredentialFiles.digestFile(access)),
                    HexFormat.of().formatHex(AccessGrants.digest(token)) + "\n");
        }
    }

    private static X509v3CertificateBuilder certificate(
            X500Name subject, KeyPair keys, X500Name issuer, KeyPair authorityKeys)
            throws IOException, GeneralSecurityException {
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(Instant.EPOCH),
                        Date.from(NEVER),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(keys.getPublic()))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        identifiers.createAuthorityKeyIdentifier(authorityKeys.getPublic()));
    }

    private static GeneralNames names(List<String> hosts) {
        return new GeneralNames(Stream.concat(
                        Stream.of(CredentialFiles.NODE_NAME, "localhost", "127.0.0.1", "::1"), hosts.stream())
                .map(host -> new GeneralName(
                        NetUtil.createByteArrayFromIpAddressString(host) == null
                                ? GeneralName.dNSName
                                : GeneralName.iPAddress,
                        host))
                .distinct()
                .toArray(GeneralName[]::new));
    }

    private static Path folder(Path folder, String authorities) throws IOException {
        writePrivate(createPrivate(folder).resolve(CredentialFiles.AUTHORITY), authorities);
        return folder;
    }

    private static Path createPrivate(Path folder) throws IOException {
        OwnerOnly.createDirectories(folder);
        Durable.entry(folder);
        return folder;
    }

    private static String pem(String type, byte[] content) throws IOException {
        StringWriter text = new StringWriter();
        try (PemWriter writer = new PemWriter(text)) {
            writer.writeObject(new PemObject(type, content));
        }
        return text.toString();
    }

    private static void writePrivate(Path file, String content) throws IOException {
        Durable.write(file, content.getBytes(UTF_8), CREATE_NEW, WRITE);
        Durable.entry(file);
    }
}
