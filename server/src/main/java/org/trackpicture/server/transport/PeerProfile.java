package org.trackpicture.server.transport;

import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.server.config.HostPort;

/**
 * What a post tells its peers about itself.
 *
 * @param protocolVersion the newest cluster version of its build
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
    return new PeerProfile(build, ClusterVersions.NEWEST, httpAddress.toString(), httpTls);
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
}
