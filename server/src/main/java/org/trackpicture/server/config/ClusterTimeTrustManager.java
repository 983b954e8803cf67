package org.trackpicture.server.config;

import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/** The JDK's validation of certificates, at cluster time instead of the machine's. */
final class ClusterTimeTrustManager implements X509TrustManager {
  private final List<X509Certificate> authorities;
  private final LongSupplier clusterClock;

  ClusterTimeTrustManager(List<X509Certificate> authorities, LongSupplier clusterClock) {
    this.authorities = authorities;
    this.clusterClock = clusterClock;
  }

  @Override
  public void checkClientTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    createDelegate().checkClientTrusted(chain, authType);
  }

  @Override
  public void checkServerTrusted(X509Certificate[] chain, String authType)
      throws CertificateException {
    createDelegate().checkServerTrusted(chain, authType);
  }

  @Override
  public X509Certificate[] getAcceptedIssuers() {
    return authorities.toArray(X509Certificate[]::new);
  }

  private X509TrustManager createDelegate() throws CertificateException {
    try {
      PKIXBuilderParameters parameters =
          new PKIXBuilderParameters(
              authorities.stream()
                  .map(authority -> new TrustAnchor(authority, null))
                  .collect(Collectors.toSet()),
              null);
      // The roster holds the revocations, which AccessControl checks.
      parameters.setRevocationEnabled(false);
      parameters.setDate(Date.from(Instant.ofEpochMilli(clusterClock.getAsLong())));
      TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
      factory.init(new CertPathTrustManagerParameters(parameters));
      return (X509TrustManager) factory.getTrustManagers()[0];
    } catch (GeneralSecurityException exception) {
      throw new CertificateException(exception);
    }
  }
}
