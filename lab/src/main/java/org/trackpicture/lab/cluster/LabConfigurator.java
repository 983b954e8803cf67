package org.trackpicture.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.trackpicture.lab.load.SensorField;
import org.trackpicture.server.config.Authority;
import org.trackpicture.server.config.ClusterInitializer;
import org.trackpicture.server.config.ClusterSpec;
import org.trackpicture.server.config.PostSpec;

/** Chooses a lab's addresses, and writes its keys and configuration files. */
final class LabConfigurator {
  private static final int PEER_PORT = 7400;
  private static final int BACKUP_PORT = 7500;
  private static final int HTTP_PORT = 8443;
  private static final int COT_PORT = 8089;

  private final LoopbackPorts loopbackPorts;

  private final @Nullable OtherBuild otherBuild;

  LabConfigurator(LoopbackPorts loopbackPorts, @Nullable OtherBuild otherBuild) {
    this.otherBuild = otherBuild;
    this.loopbackPorts = loopbackPorts;
  }

  /**
   * Returns what a client needs. {@code lease} is null on loopback. {@code firstNumber} is the
   * first post's index in the network.
   */
  ClusterDescriptor configureCluster(
      LabSpec spec,
      @Nullable NetworkLease lease,
      int firstNumber,
      List<PostProcess> processes,
      Path configDirectory)
      throws IOException {
    List<PostSpec> postSpecs = new ArrayList<>();
    List<ClusterDescriptor.Post> posts = new ArrayList<>();
    for (int index = 0; index < spec.posts().size(); index++) {
      LabPost post = spec.posts().get(index);
      String peerAddress =
          lease == null
              ? allocateLoopbackAddress()
              : NetworkLease.getWanAddress(firstNumber + index, false) + ":" + PEER_PORT;
      String httpAddress =
          lease == null
              ? allocateLoopbackAddress()
              : lease.getLanAddress(firstNumber + index) + ":" + HTTP_PORT;
      String cotAddress =
          lease == null
              ? allocateLoopbackAddress()
              : lease.getLanAddress(firstNumber + index) + ":" + COT_PORT;
      String dataDirectory = processes.get(index).getDataDirectory().toString();
      postSpecs.add(
          new PostSpec(
              post.name(),
              peerAddress,
              lease == null ? peerAddress : "0.0.0.0:" + PEER_PORT,
              httpAddress,
              cotAddress,
              post.getLinkKbps(),
              post.voter(),
              post.failureDomain(),
              post.preferredStandbys(),
              dataDirectory,
              List.of(),
              "",
              post.createBackupBearers(
                  NetworkLease.getBackupAddress(firstNumber + index) + ":" + BACKUP_PORT),
              post.site()));
      posts.add(
          new ClusterDescriptor.Post(
              post.name(),
              (spec.tls() ? "https://" : "http://") + httpAddress,
              cotAddress,
              post.getLinkKbps(),
              dataDirectory));
    }
    ClusterSpec cluster =
        new ClusterSpec(
            spec.precision(),
            spec.expiryMillis(),
            ClusterSpec.DEFAULT_MAX_TRACKS_PER_SHARD,
            spec.standbyCount(),
            spec.autoMerge(),
            spec.tls(),
            postSpecs);
    if (otherBuild == null) {
      ClusterInitializer.initializeCluster(cluster, configDirectory);
    } else {
      otherBuild.initializeCluster(cluster, configDirectory);
    }
    // CoT uses TLS even where HTTP does not, so a lab always has the PEM files.
    return new ClusterDescriptor(
        Files.readString(Authority.getClientFile(configDirectory, Authority.ADMINISTRATOR, "token"))
            .strip(),
        configDirectory.resolve(Authority.CA_FILE_NAME).toString(),
        Authority.getClientFile(configDirectory, Authority.ADMINISTRATOR, "pem").toString(),
        Authority.getClientFile(configDirectory, Authority.ADMINISTRATOR, "key").toString(),
        posts,
        otherBuild == null ? issueSensorTokens(configDirectory) : null);
  }

  private static List<String> issueSensorTokens(Path configDirectory) throws IOException {
    try {
      Authority authority = Authority.loadDirectory(configDirectory);
      List<String> tokens = new ArrayList<>();
      for (int index = 0; index < SensorField.SENSOR_COUNT; index++) {
        tokens.add(authority.issueToken(SensorField.getSensorName(index), "sensor"));
      }
      return tokens;
    } catch (GeneralSecurityException exception) {
      throw new IOException("cannot issue the sensors' tokens in " + configDirectory, exception);
    }
  }

  private String allocateLoopbackAddress() throws IOException {
    return "127.0.0.1:" + loopbackPorts.allocatePort();
  }
}
