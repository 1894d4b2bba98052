package dev.meander.net;

import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CredentialsTest {
    @Test
    @SuppressWarnings("JavaUtilDate")
    void certificatesHoldWhateverAWallClockSays(@TempDir Path dir) throws IOException, CertificateException {
        Credentials.create(dir);
        for (String file : List.of(CredentialFiles.AUTHORITY, CredentialFiles.CERTIFICATE)) {
            try (InputStream in = Files.newInputStream(dir.resolve("node").resolve(file))) {
                X509Certificate certificate = (X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(in);
                for (Instant clock : List.of(Instant.EPOCH, Instant.parse("2262-01-01T00:00:00Z"))) {
                    assertThatCode(() -> certificate.checkValidity(Date.from(clock)))
                            .doesNotThrowAnyException();
                }
            }
        }
    }
}
