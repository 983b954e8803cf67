package org.trackpicture.client;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import javax.naming.NamingException;
import javax.naming.directory.Attribute;
import javax.naming.ldap.LdapName;
import javax.naming.ldap.Rdn;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;

/**
 * Fails the TLS handshake with a revoked post, at any address, before a request is sent. The common
 * name (CN) of a post's certificate is its name. The JDK adds the check of the host name.
 */
final class PostTrustManager implements X509TrustManager {
  /** The server's certificate is valid, but belongs to a revoked post. */
  static final class RevokedPostException extends CertificateException {
    private static final long serialVersionUID = 1L;

    final String postName;

    RevokedPostException(String postName) {
      super("post " + postName + " is revoked");
      this.postName = postName;
    }
  }

  private final X509TrustManager delegate;
  private final Set<String> revokedNames;

  private PostTrustManager(X509TrustManager delegate, Set<String> revokedNames) {
    this.delegate = delegate;
    this.revokedNames = revokedNames;
  }

  /** Returns at least one certificate. */
  static List<X509Certificate> readCertificates(Path caFile) throws IOException {
    try (InputStream input = Files.newInputStream(caFile)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new CertificateException("the file is empty");
      }
      return certificates;
    } catch (CertificateException exception) {
      throw new IOException(
          "CA file " + caFile + " holds no PEM certificate: " + exception.getMessage(), exception);
    }
  }

  /** Empty {@code caCertificates} select the JDK's trust store. */
  static SSLContext createSslContext(
      List<X509Certificate> caCertificates, Set<String> revokedNames) {
    try {
      KeyStore store = KeyStore.getInstance(KeyStore.getDefaultType());
      store.load(null, null);
      for (X509Certificate certificate : caCertificates) {
        store.setCertificateEntry("ca-" + store.size(), certificate);
      }
      TrustManagerFactory factory =
          TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
      factory.init(caCertificates.isEmpty() ? null : store);
      X509TrustManager delegate = (X509TrustManager) factory.getTrustManagers()[0];
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, new TrustManager[] {new PostTrustManager(delegate, revokedNames)}, null);
      return context;
    } catch (GeneralSecurityException | IOException exception) {
      throw new IllegalStateException("the JDK cannot create a TLS context", exception);
    }
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.checkServerTrusted(chain, authType);
    List<?> commonNames = getCommonNames(chain[0].getSubjectX500Principal());
    for (String name : revokedNames) {
      if (commonNames.contains(name)) {
        throw new RevokedPostException(name);
      }
    }
  }

  /**
   * Returns the value of every CN attribute of {@code subject}, including those of multi-valued
   * RDNs.
   */
  static List<Object> getCommonNames(X500Principal subject) throws CertificateException {
    try {
      List<Object> commonNames = new ArrayList<>();
      for (Rdn rdn : new LdapName(subject.getName()).getRdns()) {
        Attribute attribute = rdn.toAttributes().get("CN");
        if (attribute != null) {
          commonNames.addAll(Collections.list(attribute.getAll()));
        }
      }
      return commonNames;
    } catch (NamingException exception) {
      throw new CertificateException("cannot parse the subject " + subject, exception);
    }
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    delegate.checkClientTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return delegate.getAcceptedIssuers();
  }
}
