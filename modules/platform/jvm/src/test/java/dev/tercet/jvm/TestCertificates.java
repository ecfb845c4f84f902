package dev.tercet.jvm;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A new authority, and certificates from it for nodes on localhost. */
final class TestCertificates {
    private TestCertificates() {}

    static Path write(Path folder, String... nodes) throws Exception {
        Files.createDirectories(folder);
        KeyPairGenerator keys = KeyPairGenerator.getInstance("RSA");
        keys.initialize(2048);
        KeyPair authority = keys.generateKeyPair();
        writePem(folder.resolve("ca.pem"), "CERTIFICATE", certify("ca", authority, authority));
        for (String node : nodes) {
            KeyPair own = keys.generateKeyPair();
            writePem(folder.resolve(node + ".pem"), "CERTIFICATE", certify(node, own, authority));
            writePem(
                    folder.resolve(node + ".key"),
                    "PRIVATE KEY",
                    own.getPrivate().getEncoded());
        }
        return folder;
    }

    private static byte[] certify(String name, KeyPair subject, KeyPair authority) throws Exception {
        Date from = Date.from(Instant.now().minusSeconds(3600));
        Date until = Date.from(Instant.now().plusSeconds(3600));
        return new JcaX509v3CertificateBuilder(
                        new X500Name("CN=ca"),
                        BigInteger.ONE,
                        from,
                        until,
                        new X500Name("CN=" + name),
                        subject.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(subject == authority))
                .addExtension(
                        Extension.subjectAlternativeName,
                        false,
                        new GeneralNames(new GeneralName(GeneralName.dNSName, "localhost")))
                .build(new JcaContentSignerBuilder("SHA256withRSA").build(authority.getPrivate()))
                .getEncoded();
    }

    private static void writePem(Path path, String kind, byte[] der) throws IOException {
        Files.writeString(
                path,
                "-----BEGIN %s-----\n%s\n-----END %1$s-----\n"
                        .formatted(kind, Base64.getMimeEncoder().encodeToString(der)));
    }
}
