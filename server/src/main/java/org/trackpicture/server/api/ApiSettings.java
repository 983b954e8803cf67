package org.trackpicture.server.api;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.access.CertificateValidity;
import org.trackpicture.server.transport.PeerDirectory;

/**
 * The settings of one post's HTTP server.
 *
 * @param tls the server's certificate, or null for plain HTTP
 * @param certificates those of the post whose expiry raises an alarm
 * @param peers the address, URL and build of each post
 * @param baseMapFile a PMTiles file that is served at {@code /basemap.pmtiles}
 * @param maxConnections the number of open connections above which new ones get 503
 * @param maxRequestsPerSecond the rate above which one credential at one address gets 429
 * @param demoControl the fault controls of {@code trackpicture demo}; null in a real cluster
 */
public record ApiSettings(
    InetSocketAddress bindAddress,
    @Nullable Tls tls,
    List<CertificateValidity> certificates,
    PeerDirectory peers,
    @Nullable Path baseMapFile,
    int maxConnections,
    int maxRequestsPerSecond,
    @Nullable DemoControl demoControl) {
  public static final int DEFAULT_MAX_CONNECTIONS = 2048;
  public static final int DEFAULT_MAX_REQUESTS_PER_SECOND = 2000;

  /** PEM files: a certificate chain and its PKCS #8 private key. */
  public record Tls(Path certificateFile, Path privateKeyFile) {}

  /** Backs {@code GET /v1/demo} and {@code POST /v1/demo/silence} and {@code restore}. */
  public interface DemoControl {
    /** Returns the name of the post that the demo can silence. */
    String getPostName();

    boolean isSilenced();

    /** Runs on an event loop, so it must return promptly. */
    void setSilenced(boolean silenced) throws IOException;
  }
}
