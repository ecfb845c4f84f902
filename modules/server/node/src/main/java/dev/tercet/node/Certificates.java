package dev.tercet.node;

import dev.tercet.http.TokenIssuer;
import dev.tercet.model.ErrorCode;
import dev.tercet.model.TercetException;
import dev.tercet.model.Topology;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.List;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.Extensions;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateHolder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Makes a cluster's secrets: a certificate authority of its own, a certificate for each node, and the token keys. */
public final class Certificates {
    private static final Duration AUTHORITY_LIFE = Duration.ofDays(3_650);
    private static final Duration NODE_LIFE = Duration.ofDays(825);
    /** A site whose clocks are hours behind must still accept a new certificate. */
    private static final Duration BACKDATING = Duration.ofDays(2);

    private static final SecureRandom RANDOM = new SecureRandom();

    private final Path folder;

    private Certificates(Path folder) {
        this.folder = folder;
    }

    /**
     * Makes whatever the folder lacks and keeps whatever it has, so it also serves to add nodes. A node whose
     * host has changed, or that lacks an alias, gets a new certificate, which has the old one's names too.
     *
     * @param aliases further names or addresses by which clients reach the nodes, such as a load balancer's
     * @return the nodes that got a certificate
     */
    public static List<String> make(Topology topology, Path folder, List<String> aliases) throws IOException {
        List<Topology.Node> nodes =
                topology.sites().stream().flatMap(site -> site.nodes().stream()).toList();
        if (nodes.stream()
                .anyMatch(node ->
                        List.of(Secrets.AUTHORITY, Secrets.HTTPS, "token").contains(node.name()))) {
            throw new TercetException(
                    ErrorCode.BAD_REQUEST, "a node named https, ca or token would clash with the files of those names");
        }
        List<String> made = new ArrayList<>();
        TokenIssuer.loadOrCreate(folder);
        Certificates maker = new Certificates(folder);
        List<String> allAliases = maker.remember(aliases);
        try {
            if (!Files.exists(Pem.certificateFile(folder, Secrets.AUTHORITY))) {
                maker.makeAuthority();
            }
            for (Topology.Node node : nodes) {
                List<GeneralName> had = maker.namesOf(node);
                if (!Stream.concat(Stream.of(node.host()), allAliases.stream())
                        .map(Certificates::hostName)
                        .allMatch(had::contains)) {
                    maker.makeNode(node, had, allAliases);
                    made.add(node.name());
                }
            }
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot make certificates in " + folder + ": " + e.getMessage(), e);
        }
        return made;
    }

    /** Returns these aliases and those of earlier runs, since a renewal begins by deleting the certificate that had them. */
    private List<String> remember(List<String> aliases) throws IOException {
        Path file = folder.resolve("aliases");
        List<String> earlier = Files.exists(file) ? Files.readAllLines(file) : List.of();
        List<String> all = Stream.concat(earlier.stream(), aliases.stream())
                .map(String::strip)
                .filter(alias -> !alias.isEmpty())
                .distinct()
                .toList();
        if (!earlier.containsAll(aliases)) {
            Files.write(file, all);
        }
        return all;
    }

    /** None if the node has no certificate. */
    private List<GeneralName> namesOf(Topology.Node node) throws IOException, GeneralSecurityException {
        if (!Files.exists(Pem.certificateFile(folder, node.name()))) {
            return List.of();
        }
        Extensions extensions = new JcaX509CertificateHolder(
                        Pem.certificates(folder, node.name()).getFirst())
                .getExtensions();
        GeneralNames names = GeneralNames.fromExtensions(extensions, Extension.subjectAlternativeName);
        return names == null ? List.of() : List.of(names.getNames());
    }

    private static GeneralName hostName(String host) {
        return new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
    }

    private void makeAuthority() throws IOException, GeneralSecurityException, OperatorCreationException {
        KeyPair keys = newKeys();
        X500Name name = name("Tercet cluster " + Integer.toHexString(RANDOM.nextInt()));
        X509v3CertificateBuilder certificate = begin(name, name, keys, AUTHORITY_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        save(Secrets.AUTHORITY, certificate, keys, keys.getPrivate());
    }

    private void makeNode(Topology.Node node, List<GeneralName> had, List<String> aliases)
            throws IOException, GeneralSecurityException, OperatorCreationException {
        X509Certificate authority = Pem.certificates(folder, Secrets.AUTHORITY).getFirst();
        KeyPair keys = newKeys();
        Stream<String> wanted = Stream.concat(Stream.of(node.host(), "localhost", "127.0.0.1"), aliases.stream());
        GeneralName[] hosts = Stream.concat(wanted.map(Certificates::hostName), had.stream())
                .distinct()
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        X500Name issuer =
                X500Name.getInstance(authority.getSubjectX500Principal().getEncoded());
        X509v3CertificateBuilder certificate = begin(issuer, name(node.name()), keys, NODE_LIFE)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hosts))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(authority.getPublicKey()));
        save(node.name(), certificate, keys, Pem.key(folder, Secrets.AUTHORITY));
    }

    private static X509v3CertificateBuilder begin(X500Name issuer, X500Name subject, KeyPair keys, Duration life)
            throws IOException, GeneralSecurityException {
        Instant now = Instant.now();
        return new JcaX509v3CertificateBuilder(
                        issuer,
                        new BigInteger(127, RANDOM),
                        Date.from(now.minus(BACKDATING)),
                        Date.from(now.plus(life)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
    }

    private void save(String name, X509v3CertificateBuilder certificate, KeyPair keys, PrivateKey signer)
            throws IOException, OperatorCreationException {
        Pem.write(
                folder,
                name,
                certificate
                        .build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer))
                        .getEncoded(),
                keys.getPrivate());
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"), RANDOM);
        return generator.generateKeyPair();
    }

    private static X500Name name(String commonName) {
        return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
    }
}
