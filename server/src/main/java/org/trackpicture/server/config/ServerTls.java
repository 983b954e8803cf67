package org.trackpicture.server.config;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The TLS configuration of a post's server. */
public final class ServerTls {
  /** The key stores exist only in memory. This type derives no key from the password. */
  private static final String KEY_STORE_TYPE = "JKS";

  private static final char[] KEY_STORE_PASSWORD = {};

  private static final Logger LOGGER = LoggerFactory.getLogger(ServerTls.class);
  private static final String[] PROTOCOLS = {"TLSv1.3", "TLSv1.2"};

  private final Supplier<SSLEngine> engineFactory;

  /**
   * If {@code clientCaFile} is not null, each client must present a certificate that it signed, and
   * that is valid by {@code clusterClock}. Such connections are few and long, so the JDK serves
   * them.
   */
  public ServerTls(
      Path certificateFile, Path keyFile, @Nullable Path clientCaFile, LongSupplier clusterClock)
      throws IOException {
    try {
      PemFiles.checkKeyPair(certificateFile, keyFile);
      PrivateKey key = PemFiles.readPrivateKey(keyFile);
      X509Certificate[] chain =
          PemFiles.readCertificates(certificateFile).toArray(X509Certificate[]::new);
      // BoringSSL loads an RSASSA-PSS key, but then fails every handshake.
      engineFactory =
          clientCaFile == null && !key.getAlgorithm().equals("RSASSA-PSS") && loadNativeLibrary()
              ? createNativeFactory(key, chain)
              : createJdkFactory(key, chain, clientCaFile, clusterClock);
    } catch (GeneralSecurityException | SSLException exception) {
      throw new IOException(
          "cannot load the TLS certificate %s and key %s: %s"
              .formatted(certificateFile, keyFile, exception.getMessage()),
          exception);
    }
  }

  /** Returns the handler for one new connection. */
  public SslHandler createHandler() {
    return new SslHandler(engineFactory.get());
  }

  private static boolean loadNativeLibrary() {
    if (!OpenSsl.isAvailable()) {
      LOGGER.info(
          "using the JDK's slower TLS, because BoringSSL is unavailable: {}",
          OpenSsl.unavailabilityCause().getMessage());
    }
    return OpenSsl.isAvailable();
  }

  /** BoringSSL needs no compilation, which matters when all clients connect to a new process. */
  private static Supplier<SSLEngine> createNativeFactory(PrivateKey key, X509Certificate[] chain)
      throws SSLException {
    SslContext context =
        SslContextBuilder.forServer(key, chain)
            .sslProvider(SslProvider.OPENSSL_REFCNT)
            .protocols(PROTOCOLS)
            // No client certificate is requested. The default would load the system's trust store.
            .trustManager(chain)
            .build();
    return () -> context.newEngine(ByteBufAllocator.DEFAULT);
  }

  /** For the JDK's provider, Netty's {@code SslContextBuilder} would load all of Bouncy Castle. */
  private static Supplier<SSLEngine> createJdkFactory(
      PrivateKey key,
      X509Certificate[] chain,
      @Nullable Path clientCaFile,
      LongSupplier clusterClock)
      throws IOException, GeneralSecurityException {
    KeyStore keyStore = createKeyStore();
    keyStore.setKeyEntry("post", key, KEY_STORE_PASSWORD, chain);
    KeyManagerFactory keyManagers =
        KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
    keyManagers.init(keyStore, KEY_STORE_PASSWORD);
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(
        keyManagers.getKeyManagers(),
        clientCaFile == null
            ? new TrustManager[0]
            : new TrustManager[] {
              new ClusterTimeTrustManager(PemFiles.readCertificates(clientCaFile), clusterClock)
            },
        null);
    return () -> {
      SSLEngine engine = context.createSSLEngine();
      engine.setUseClientMode(false);
      engine.setEnabledProtocols(PROTOCOLS);
      engine.setNeedClientAuth(clientCaFile != null);
      return engine;
    };
  }

  private static KeyStore createKeyStore() throws IOException, GeneralSecurityException {
    KeyStore keyStore = KeyStore.getInstance(KEY_STORE_TYPE);
    keyStore.load(null, null);
    return keyStore;
  }
}
