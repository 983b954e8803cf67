package org.trackpicture.server.api;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.trackpicture.server.config.ClusterInitializer;
import org.trackpicture.server.config.RosterFile;

/** The same cases over TLS, where a new connection's request cannot be sent during a pause. */
class TlsArrivalTimeApiTest extends ArrivalTimeApiTest {
  @Override
  ApiSettings.Tls createTlsSettings() throws IOException {
    List<Map<String, String>> posts =
        List.of(
            Map.of("name", "kestrel", "host", "127.0.0.1"),
            Map.of("name", "osprey", "host", "127.0.0.2"));
    ClusterInitializer.initializeCluster(
        RosterFile.parseOptions(Map.of("post", posts)), directory.resolve("cluster"));
    Path bundle = directory.resolve("cluster/posts/kestrel");
    return new ApiSettings.Tls(bundle.resolve("post.pem"), bundle.resolve("post.key"));
  }

  @Override
  Socket wrapSocket(Socket socket) throws IOException {
    JdkSslContext tls =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(directory.resolve("cluster/ca.pem").toFile())
                .build();
    return tls.context()
        .getSocketFactory()
        .createSocket(socket, "127.0.0.1", socket.getPort(), true);
  }
}
