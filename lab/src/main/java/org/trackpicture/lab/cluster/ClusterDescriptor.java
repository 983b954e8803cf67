package org.trackpicture.lab.cluster;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code cluster.json}: how a client reaches each post. Files are null without TLS.
 *
 * @param sensorTokens one for each sensor of a multi-sensor load
 */
public record ClusterDescriptor(
    String token,
    @Nullable String caFile,
    @Nullable String clientCertFile,
    @Nullable String clientKeyFile,
    List<Post> posts,
    @Nullable List<String> sensorTokens) {
  public static final String FILE_NAME = "cluster.json";

  /** One post. The load agent needs only {@code name} and {@code url}. */
  public record Post(
      String name,
      String url,
      @Nullable String cotAddress,
      int linkKbps,
      @Nullable String dataDir) {}

  @Override
  public String toString() {
    return "ClusterDescriptor" + posts;
  }
}
