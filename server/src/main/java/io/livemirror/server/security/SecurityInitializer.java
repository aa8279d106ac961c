package io.livemirror.server.security;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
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
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;

/** Creates a cluster's certificate authority, the certificate that its nodes share, and the first password. */
public final class SecurityInitializer {
    private static final X500Name AUTHORITY_NAME = new X500Name("CN=Livemirror cluster authority");
    private static final X500Name NODE_NAME = new X500Name("CN=Livemirror node");
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final int SECRET_BYTES = 24;
    private static final int SERIAL_NUMBER_BITS = 127;
    private static final SecureRandom RANDOM = new SecureRandom();

    private SecurityInitializer() {}

    /** Writes the files of a {@link SecurityDirectory}, and refuses to replace any. */
    public static void createFiles(Path directory, List<String> hosts) throws IOException {
        Files.createDirectories(directory);
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(256);
            KeyPair authority = generator.generateKeyPair();
            KeyPair node = generator.generateKeyPair();
            ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authority.getPrivate());
            X509v3CertificateBuilder authorityCertificate = startCertificate(AUTHORITY_NAME, authority, authority)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
            X509v3CertificateBuilder nodeCertificate = startCertificate(NODE_NAME, node, authority)
                    .addExtension(Extension.subjectAlternativeName, false, createNames(hosts))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(new KeyPurposeId[] {
                        KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth
                    }));
            writeFile(
                    directory,
                    SecurityDirectory.AUTHORITY_KEY,
                    formatPem(new JcaPKCS8Generator(authority.getPrivate(), null)),
                    true);
            writeFile(
                    directory,
                    SecurityDirectory.AUTHORITY_CERTIFICATE,
                    formatPem(authorityCertificate.build(signer)),
                    false);
            writeFile(
                    directory,
                    SecurityDirectory.NODE_KEY,
                    formatPem(new JcaPKCS8Generator(node.getPrivate(), null)),
                    true);
            writeFile(directory, SecurityDirectory.NODE_CERTIFICATE, formatPem(nodeCertificate.build(signer)), false);
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IOException("cannot create certificates: " + e.getMessage(), e);
        }
        writeFile(directory, SecurityDirectory.ADMINISTRATOR_PASSWORD, generateSecret(), true);
        writeFile(directory, SecurityDirectory.SECRET_KEY, generateSecret(), true);
    }

    private static String generateSecret() {
        byte[] secret = new byte[SECRET_BYTES];
        RANDOM.nextBytes(secret);
        return Base64.getUrlEncoder().encodeToString(secret) + "\n";
    }

    private static X509v3CertificateBuilder startCertificate(X500Name subject, KeyPair keys, KeyPair authority)
            throws GeneralSecurityException, IOException {
        Instant now = Instant.now();
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        AUTHORITY_NAME,
                        new BigInteger(SERIAL_NUMBER_BITS, RANDOM),
                        Date.from(now.minus(Duration.ofDays(1))),
                        Date.from(now.plus(VALIDITY)),
                        subject,
                        keys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(keys.getPublic()))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        identifiers.createAuthorityKeyIdentifier(authority.getPublic()));
    }

    private static GeneralNames createNames(List<String> hosts) {
        return new GeneralNames(Stream.concat(hosts.stream(), Stream.of("localhost", "127.0.0.1"))
                .distinct()
                .map(host ->
                        new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host))
                .toArray(GeneralName[]::new));
    }

    private static String formatPem(Object value) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }

    private static void writeFile(Path directory, String name, String content, boolean isSecret) throws IOException {
        Path file = Files.createFile(
                directory.resolve(name),
                PosixFilePermissions.asFileAttribute(
                        PosixFilePermissions.fromString(isSecret ? "rw-------" : "rw-r--r--")));
        Files.writeString(file, content);
    }
}
