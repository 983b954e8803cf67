package org.trackpicture.server.config;

import java.io.IOException;
import java.io.StringWriter;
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
import java.util.Collection;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** Creates the cluster's X.509 certificates (ECDSA P-256), and reads and writes them as PEM. */
public final class Certificates {
  private static final Duration CA_VALIDITY = Duration.ofDays(3650);
  // Apple clients reject server certificates that are valid for more than 825 days.
  private static final Duration LEAF_VALIDITY = Duration.ofDays(820);
  private static final Duration CLOCK_SKEW_ALLOWANCE = Duration.ofDays(2);
  private static final SecureRandom RANDOM = new SecureRandom();

  /** A certificate with its private key. */
  public record Identity(X509Certificate certificate, PrivateKey privateKey) {
    void write(Path certificateFile, Path keyFile) throws IOException, GeneralSecurityException {
      SecretFiles.writeFile(keyFile, formatPem("PRIVATE KEY", privateKey.getEncoded()));
      Files.writeString(certificateFile, formatCertificate(certificate));
    }
  }

  private Certificates() {}

  static Identity createCa(String clusterId) throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    X500Name name = new X500NameBuilder().addRDN(BCStyle.CN, "trackpicture " + clusterId).build();
    X509v3CertificateBuilder builder =
        createBuilder(name, name, keys, CA_VALIDITY)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    return new Identity(signCertificate(builder, keys.getPrivate()), keys.getPrivate());
  }

  /** The result is not valid as a client certificate, so a captured post's key grants no role. */
  static Identity issueServer(Identity ca, String postName, Collection<String> hosts)
      throws IOException, GeneralSecurityException {
    KeyPair keys = generateKeys();
    GeneralName[] names =
        hosts.stream()
            .map(
                host ->
                    new GeneralName(
                        IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName,
                        host))
            .toArray(GeneralName[]::new);
    X500Name subject = new X500NameBuilder().addRDN(BCStyle.CN, postName).build();
    X509v3CertificateBuilder builder =
        createLeafBuilder(ca, subject, keys, KeyPurposeId.id_kp_serverAuth)
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
    return new Identity(signCertificate(builder, ca.privateKey()), keys.getPrivate());
  }

  static Identity issueClient(Identity ca, String name, String role)
      throws IOException, GeneralSecurityException {
    return issueClient(ca, name, role, generateKeys());
  }

  static Identity issueClient(Identity ca, String name, String role, KeyPair keys)
      throws IOException, GeneralSecurityException {
    X500Name subject =
        new X500NameBuilder().addRDN(BCStyle.OU, role).addRDN(BCStyle.CN, name).build();
    X509v3CertificateBuilder builder =
        createLeafBuilder(ca, subject, keys, KeyPurposeId.id_kp_clientAuth);
    return new Identity(signCertificate(builder, ca.privateKey()), keys.getPrivate());
  }

  static String formatCertificate(X509Certificate certificate)
      throws IOException, GeneralSecurityException {
    return formatPem("CERTIFICATE", certificate.getEncoded());
  }

  private static String formatPem(String type, byte[] contents) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, contents));
    }
    return text.toString();
  }

  private static KeyPair generateKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder createLeafBuilder(
      Identity ca, X500Name subject, KeyPair keys, KeyPurposeId purpose)
      throws IOException, GeneralSecurityException {
    X500Name issuer = X500Name.getInstance(ca.certificate().getSubjectX500Principal().getEncoded());
    return createBuilder(issuer, subject, keys, LEAF_VALIDITY)
        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purpose))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            new JcaX509ExtensionUtils()
                .createAuthorityKeyIdentifier(ca.certificate().getPublicKey()));
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    BigInteger serialNumber = new BigInteger(126, RANDOM).setBit(126);
    return new JcaX509v3CertificateBuilder(
            issuer,
            serialNumber,
            Date.from(now.minus(CLOCK_SKEW_ALLOWANCE)),
            Date.from(now.plus(validity)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static X509Certificate signCertificate(
      X509v3CertificateBuilder builder, PrivateKey issuerKey) throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(
              builder.build(new JcaContentSignerBuilder("SHA256withECDSA").build(issuerKey)));
    } catch (OperatorCreationException exception) {
      throw new GeneralSecurityException("cannot sign with the CA's key", exception);
    }
  }
}
