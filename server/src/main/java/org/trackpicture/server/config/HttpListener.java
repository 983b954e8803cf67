package org.trackpicture.server.config;

import java.net.InetSocketAddress;

/** The address at which a post serves its API, and whether it uses TLS there. */
public record HttpListener(InetSocketAddress address, boolean tls) {
  /** Reads the values from the top-level {@code table} of a {@code post.toml}. */
  public static HttpListener readFrom(TomlTable table) {
    InetSocketAddress address = table.getSocketAddress("http_address");
    return new HttpListener(
        address, table.getBoolean("http_tls", !address.getAddress().isLoopbackAddress()));
  }
}
