package org.trackpicture.server.transport;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.server.config.HostPort;

/**
 * What a post tells its peers about itself.
 *
 * @param httpAddress the {@code host:port} of its HTTP API; a wildcard host stands for the post's
 */
public record PeerProfile(String build, int protocolVersion, String httpAddress, boolean httpTls) {
  private static final String BUILD_SYNTAX = "[ -~]{1,64}";

  /** Both texts reach terminals and HTTP headers, so their syntax is checked. */
  public PeerProfile {
    HostPort.parse(httpAddress);
    if (!build.matches(BUILD_SYNTAX)) {
      throw new IllegalArgumentException("build does not match " + BUILD_SYNTAX);
    }
  }

  public static PeerProfile createLocal(String build, HostPort httpAddress, boolean httpTls) {
    return new PeerProfile(build, Handshake.PROTOCOL_VERSION, httpAddress.toString(), httpTls);
  }

  PeerProfile withDefaultHost(String host) {
    return new PeerProfile(
        build,
        protocolVersion,
        HostPort.parse(httpAddress).withDefaultHost(host).toString(),
        httpTls);
  }

  String formatUrl(String defaultHost) {
    return HostPort.parse(httpAddress).withDefaultHost(defaultHost).formatUrl(httpTls);
  }

  void writeTo(ByteWriter writer) {
    writer.writeString(build).writeString(httpAddress).writeBoolean(httpTls);
  }

  static PeerProfile readFrom(ByteReader reader) {
    try {
      return new PeerProfile(
          reader.readString(),
          Handshake.PROTOCOL_VERSION,
          reader.readString(),
          reader.readBoolean());
    } catch (IllegalArgumentException exception) {
      throw new MalformedDataException("profile: " + exception.getMessage());
    }
  }
}
