package dev.tercet.node;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.List;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemReader;
import org.bouncycastle.util.io.pem.PemWriter;

/** A certificate chain in {@code NAME.pem} and its PKCS#8 key in {@code NAME.key}. */
final class Pem {
    private static final String KEY_TYPE = "PRIVATE KEY";

    private Pem() {}

    static Path certificateFile(Path folder, String name) {
        return folder.resolve(name + ".pem");
    }

    static Path keyFile(Path folder, String name) {
        return folder.resolve(name + ".key");
    }

    static List<X509Certificate> certificates(Path folder, String name) throws IOException, GeneralSecurityException {
        try (InputStream in = Files.newInputStream(certificateFile(folder, name))) {
            List<X509Certificate> chain = CertificateFactory.getInstance("X.509").generateCertificates(in).stream()
                    .map(X509Certificate.class::cast)
                    .toList();
            if (chain.isEmpty()) {
                throw new GeneralSecurityException(certificateFile(folder, name) + " holds no certificate");
            }
            return chain;
        }
    }

    static PrivateKey key(Path folder, String name) throws IOException, GeneralSecurityException {
        PublicKey certified = certificates(folder, name).getFirst().getPublicKey();
        try (PemReader in = new PemReader(Files.newBufferedReader(keyFile(folder, name)))) {
            PemObject key = in.readPemObject();
            if (key == null || !key.getType().equals(KEY_TYPE)) {
                throw new GeneralSecurityException(keyFile(folder, name) + " holds no unencrypted PKCS#8 key");
            }
            PrivateKey found = KeyFactory.getInstance(certified.getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(key.getContent()));
            if (!arePair(found, certified)) {
                throw new GeneralSecurityException(
                        keyFile(folder, name) + " is not the key of " + certificateFile(folder, name));
            }
            return found;
        }
    }

    /** The two files are replaced one after the other, and no handshake would succeed in between. */
    private static boolean arePair(PrivateKey key, PublicKey certified) throws GeneralSecurityException {
        Signature signature = Signature.getInstance(
                switch (key.getAlgorithm()) {
                    case "EC" -> "SHA256withECDSA";
                    case "RSA", "RSASSA-PSS" -> "SHA256withRSA";
                    default -> key.getAlgorithm();
                });
        signature.initSign(key);
        signature.update((byte) 0);
        byte[] signed = signature.sign();
        signature.initVerify(certified);
        signature.update((byte) 0);
        return signature.verify(signed);
    }

    /** The certificate goes last, since its presence says that both are there. */
    static void write(Path folder, String name, byte[] certificate, PrivateKey key) throws IOException {
        Path keyFile = keyFile(folder, name);
        Files.deleteIfExists(keyFile);
        Files.createFile(keyFile, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        write(keyFile, new PemObject(KEY_TYPE, key.getEncoded()));
        write(certificateFile(folder, name), new PemObject("CERTIFICATE", certificate));
    }

    private static void write(Path file, PemObject content) throws IOException {
        try (PemWriter out = new PemWriter(Files.newBufferedWriter(file))) {
            out.writeObject(content);
        }
    }
}
