package dev.tern.server.security;

import dev.tern.transport.Tls;
import io.netty.util.NetUtil;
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
import java.util.Date;
import java.util.List;
import javax.security.auth.x500.X500Principal;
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
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A cluster's certificate authority, kept in a folder, which also takes what it issues. */
public final class CertificateAuthority {
  private static final Duration OWN_LIFE = Duration.ofDays(3650);
  private static final Duration CLOCK_SLACK = Duration.ofHours(1);
  private static final SecureRandom SERIALS = new SecureRandom();

  private final Path folder;
  private final String cluster;

  public CertificateAuthority(Path folder, String cluster) {
    this.folder = folder.toAbsolutePath();
    this.cluster = checked(cluster);
  }

  /** What nodes and clients trust. It is no secret. */
  public Path certificate() {
    return folder.resolve("ca.pem");
  }

  public Path certificateOf(String node) {
    return folder.resolve("nodes").resolve(checked(node) + ".pem");
  }

  public Path keyOf(String node) {
    return folder.resolve("nodes").resolve(checked(node) + ".key");
  }

  private Path key() {
    return folder.resolve("ca.key");
  }

  /**
   * Makes a node a new key and certificate, and first the authority's own if it has none.
   *
   * @param hosts every name and IP address by which the node is reached
   */
  public void issue(String node, List<String> hosts, Duration life) {
    try {
      if (!Files.exists(certificate()) && !Files.exists(key())) {
        found();
      }
      PrivateKey signer = Pem.key(key());
      X509Certificate own = ownCertificate(signer);
      if (!Tls.isOf(cluster, own)) {
        throw new IllegalArgumentException(
            certificate() + " is another cluster's; give each cluster a folder of its own");
      }
      KeyPair pair = newKeys();
      KeyPurposeId[] bothEnds = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
      GeneralName[] names =
          hosts.stream().map(CertificateAuthority::nameOf).toArray(GeneralName[]::new);
      X509v3CertificateBuilder draft =
          draft(own.getSubjectX500Principal(), principal(checked(node)), pair, life)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(bothEnds))
              .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
              .addExtension(
                  Extension.authorityKeyIdentifier,
                  false,
                  new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(own.getPublicKey()));
      save(draft, signer, pair, certificateOf(node), keyOf(node));
    } catch (IOException | GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot make a certificate in " + folder + ": " + e, e);
    }
  }

  /** While an authority is being replaced, the file holds both. */
  private X509Certificate ownCertificate(PrivateKey signer) {
    return Pem.certificates(certificate()).stream()
        .filter(it -> Pem.belongTogether(it, signer))
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    certificate() + " lacks the certificate of " + key() + "; put it back"));
  }

  private void found() throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair pair = newKeys();
    X500Principal name = principal("Tern authority");
    X509v3CertificateBuilder draft =
        draft(name, name, pair, OWN_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    save(draft, pair.getPrivate(), pair, certificate(), key());
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, KeyPair pair, Duration life)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, SERIALS),
            Date.from(now.minus(CLOCK_SLACK)),
            Date.from(now.plus(life)),
            subject,
            pair.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(pair.getPublic()));
  }

  private static void save(
      X509v3CertificateBuilder draft, PrivateKey signer, KeyPair pair, Path certificate, Path key)
      throws IOException, OperatorCreationException {
    byte[] signed =
        draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(signer)).getEncoded();
    SecretFiles.writePrivate(key, Pem.encode("PRIVATE KEY", pair.getPrivate().getEncoded()));
    SecretFiles.writePublic(certificate, Pem.encode("CERTIFICATE", signed));
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator keys = KeyPairGenerator.getInstance("EC");
    keys.initialize(new ECGenParameterSpec("secp256r1"));
    return keys.generateKeyPair();
  }

  private X500Principal principal(String name) {
    return new X500Principal("CN=" + name + ",O=" + cluster);
  }

  private static GeneralName nameOf(String host) {
    boolean numeric = NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host);
    return new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, host);
  }

  private static String checked(String name) {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9._-]*")) {
      throw new IllegalArgumentException(
          "\"" + name + "\" is not a name; use letters, digits, dots, dashes and underscores");
    }
    return name;
  }
}
