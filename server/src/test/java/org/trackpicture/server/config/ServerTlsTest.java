package org.trackpicture.server.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.math.BigInteger;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ServerTlsTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"EC", "RSA", "RSASSA-PSS", "Ed25519", "secp384r1", "secp521r1"})
  void handshakeSucceedsWithEachKindOfKey(String algorithm) throws Exception {
    boolean isCurve = algorithm.startsWith("secp");
    KeyPairGenerator generator = KeyPairGenerator.getInstance(isCurve ? "EC" : algorithm);
    if (isCurve) {
      generator.initialize(new ECGenParameterSpec(algorithm));
    }
    KeyPair keys = generator.generateKeyPair();
    EmbeddedChannel server = new EmbeddedChannel(createTls(keys).createHandler());
    SslHandler handler =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(InsecureTrustManagerFactory.INSTANCE)
            .build()
            .newHandler(ByteBufAllocator.DEFAULT);
    EmbeddedChannel client = new EmbeddedChannel(handler);
    while (!client.outboundMessages().isEmpty()) {
      server.writeInbound(client.<Object>readOutbound());
      while (!server.outboundMessages().isEmpty()) {
        client.writeInbound(server.<Object>readOutbound());
      }
    }
    assertThat(handler.handshakeFuture().isSuccess()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"EC", "RSA", "RSASSA-PSS", "Ed25519"})
  void keyOfAnotherCertificateIsRefused(String algorithm) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    KeyPair keys =
        new KeyPair(
            generator.generateKeyPair().getPublic(), generator.generateKeyPair().getPrivate());
    assertThatThrownBy(() -> createTls(keys))
        .hasMessageContaining("does not belong to the certificate");
  }

  @Test
  void ed448KeyIsRefused() throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("Ed448").generateKeyPair();

    assertThatThrownBy(() -> createTls(keys)).hasMessageContaining("is an Ed448 key");
  }

  private ServerTls createTls(KeyPair keys) throws Exception {
    Certificates.Identity ca = Certificates.createCa("test");
    X509Certificate certificate =
        new JcaX509CertificateConverter()
            .getCertificate(
                new JcaX509v3CertificateBuilder(
                        ca.certificate(),
                        BigInteger.ONE,
                        ca.certificate().getNotBefore(),
                        ca.certificate().getNotAfter(),
                        new X500Name("CN=kestrel"),
                        keys.getPublic())
                    .build(new JcaContentSignerBuilder("SHA256withECDSA").build(ca.privateKey())));
    new Certificates.Identity(certificate, keys.getPrivate())
        .write(directory.resolve("post.pem"), directory.resolve("post.key"));
    return new ServerTls(
        directory.resolve("post.pem"),
        directory.resolve("post.key"),
        null,
        System::currentTimeMillis);
  }
}
