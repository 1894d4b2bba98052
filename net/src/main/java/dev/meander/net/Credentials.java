package dev.meander.net;

import dev.meander.protocol.Link.Access;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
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
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final Duration CLOCK_ERROR = Duration.ofDays(7);
    private static final X500Name AUTHORITY = new X500Name("CN=Meander cluster authority");
    private static final X500Name NODE = new X500Name("CN=" + CredentialFiles.NODE_NAME);
    private static final SecureRandom RANDOM = new SecureRandom();

    private Credentials() {}

    public static void create(Path dir) throws IOException {
        create(dir, List.of());
    }

    /** The hosts are the names and addresses, besides loopback, under which HTTP and Redis clients reach gateways. */
    public static void create(Path dir, List<String> hosts) throws IOException {
        Files.createDirectories(dir, permissions("rwx------"));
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

    private static void write(Path dir, List<String> hosts)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        KeyPairGenerator keys = KeyPairGenerator.getInstance("EC");
        keys.initialize(256);
        KeyPair authorityKeys = keys.generateKeyPair();
        KeyPair nodeKeys = keys.generateKeyPair();
        ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
        KeyPurposeId[] bothEnds = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        byte[] authority = certificate(AUTHORITY, authorityKeys, authorityKeys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
                .build(signer)
                .getEncoded();
        byte[] certificate = certificate(NODE, nodeKeys, authorityKeys)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(bothEnds))
                .addExtension(Extension.subjectAlternativeName, false, names(hosts))
                .build(signer)
                .getEncoded();

        Path node = folder(dir.resolve("node"), authority);
        writePrivate(node.resolve(CredentialFiles.CERTIFICATE), pem("CERTIFICATE", certificate));
        writePrivate(
                node.resolve(CredentialFiles.KEY),
                pem("PRIVATE KEY", nodeKeys.getPrivate().getEncoded()));
        for (Access access : CredentialFiles.CLIENTS) {
            byte[] secret = new byte[32];
            RANDOM.nextBytes(secret);
            String token = HexFormat.of().formatHex(secret);
            Path client = folder(dir.resolve(CredentialFiles.folder(access)), authority);
            writePrivate(client.resolve(CredentialFiles.TOKEN), token + "\n");
            writePrivate(
                    node.resolve(CredentialFiles.digestFile(access)),
                    HexFormat.of().formatHex(CredentialFiles.digest(token)) + "\n");
        }
    }

    private static X509v3CertificateBuilder certificate(X500Name subject, KeyPair keys, KeyPair authorityKeys)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        AUTHORITY,
                        new BigInteger(127, RANDOM),
                        Date.from(now.minus(CLOCK_ERROR)),
                        Date.from(now.plus(VALIDITY)),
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
                .distinct()
                .map(host -> new GeneralName(
                        NetUtil.createByteArrayFromIpAddressString(host) == null
                                ? GeneralName.dNSName
                                : GeneralName.iPAddress,
                        host))
                .toArray(GeneralName[]::new));
    }

    private static Path folder(Path folder, byte[] authority) throws IOException {
        Files.createDirectory(folder, permissions("rwx------"));
        writePrivate(folder.resolve(CredentialFiles.AUTHORITY), pem("CERTIFICATE", authority));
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
        Files.writeString(Files.createFile(file, permissions("rw-------")), content);
    }

    private static FileAttribute<?> permissions(String mode) {
        return PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode));
    }
}
