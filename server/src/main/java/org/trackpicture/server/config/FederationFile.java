package org.trackpicture.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.trackpicture.core.cluster.Federate;
import org.trackpicture.core.cluster.RosterPost;

/**
 * The contents of {@code federation.toml}: all that another cluster learns about this one. It holds
 * no secret.
 *
 * @param globalPrefixes the prefixes of further ids that mean one object in every cluster
 */
public record FederationFile(
    String name, List<Federate.Gateway> gateways, List<String> globalPrefixes) {
  public static final String FILE_NAME = "federation.toml";
  private static final int MAX_GATEWAY_COUNT = 4;

  /** An imported id starts with its cluster's name and a colon, like the ids of these formats. */
  private static final List<String> RESERVED_NAMES = List.of("icao", "mmsi", "asterix");

  public FederationFile {
    checkName(name);
    if (gateways.isEmpty() || gateways.size() > MAX_GATEWAY_COUNT) {
      throw new ConfigException(
          "cluster "
              + name
              + " has "
              + gateways.size()
              + " gateways, expected 1 to "
              + MAX_GATEWAY_COUNT);
    }
    for (Federate.Gateway gateway : gateways) {
      checkPattern("gateway name", gateway.name());
      HostPort.parseDestination(gateway.address());
      TransportKeys.decodeKey(gateway.publicKey(), "public_key of gateway " + gateway.name());
    }
    if (globalPrefixes.contains("")) {
      throw new ConfigException("a global prefix of cluster " + name + " is empty");
    }
  }

  public static void checkName(String name) {
    checkPattern("cluster name", name);
    if (RESERVED_NAMES.contains(name)) {
      throw new ConfigException("cluster name " + name + " is the prefix of a format's ids");
    }
  }

  private static void checkPattern(String description, String name) {
    if (!RosterFile.POST_NAME.matcher(name).matches()) {
      throw new ConfigException(
          description + " '" + name + "' does not match " + RosterFile.POST_NAME);
    }
  }

  /** Returns the name of {@code directory} if a cluster can have it, or else one from its id. */
  static String selectName(Path directory, String clusterId) {
    String name = String.valueOf(directory.getFileName());
    return RosterFile.POST_NAME.matcher(name).matches() && !RESERVED_NAMES.contains(name)
        ? name
        : "cluster-" + clusterId.substring(0, clusterId.indexOf('-'));
  }

  /** Without {@code gatewayNames}, the gateways are the two posts with the fastest links. */
  public static FederationFile create(
      ClusterFile cluster, String name, List<String> gatewayNames, List<String> globalPrefixes) {
    List<RosterPost> posts = new ArrayList<>();
    for (String gatewayName : new LinkedHashSet<>(gatewayNames)) {
      RosterPost post = cluster.roster().findPost(gatewayName);
      if (post == null || post.retired()) {
        throw new ConfigException("gateway " + gatewayName + " is not a member of the roster");
      }
      posts.add(post);
    }
    return new FederationFile(
        name,
        (posts.isEmpty() ? Federate.selectGateways(cluster.roster()) : posts)
            .stream()
                .map(
                    post ->
                        new Federate.Gateway(
                            post.name(),
                            cluster.addressesByPostName().getOrDefault(post.name(), post.address()),
                            post.publicKey(),
                            post.linkKbps()))
                .toList(),
        globalPrefixes);
  }

  public static FederationFile loadFile(Path file) {
    TomlTable table = TomlTable.loadFile(file);
    ClusterFile.checkFormatVersion(table);
    String name = table.getString("name");
    List<String> globalPrefixes = table.getStrings("global_prefixes");
    List<Federate.Gateway> gateways =
        table.getTables("gateway").stream()
            .map(
                gateway ->
                    new Federate.Gateway(
                        gateway.getString("name"),
                        gateway.getString("address"),
                        gateway.getString("public_key"),
                        gateway.getInt("link_kbps", 1, PostSpec.MAX_LINK_KBPS)))
            .toList();
    table.rejectUnknownKeys();
    try {
      return new FederationFile(name, gateways, globalPrefixes);
    } catch (IllegalArgumentException | ConfigException exception) {
      throw new ConfigException(file + ": " + exception.getMessage());
    }
  }

  /** Returns the written file. */
  public Path writeFile(Path directory) throws IOException {
    TomlWriter writer =
        new TomlWriter()
            .addComment("Public. Another cluster's administrator passes it to `admin federate`.")
            .addValue("format_version", ClusterFile.FORMAT_VERSION)
            .addValue("name", name)
            .addValue("global_prefixes", globalPrefixes);
    for (Federate.Gateway gateway : gateways) {
      writer
          .addHeader("[[gateway]]")
          .addValue("name", gateway.name())
          .addValue("address", gateway.address())
          .addValue("public_key", gateway.publicKey())
          .addValue("link_kbps", gateway.linkKbps());
    }
    return Files.writeString(directory.resolve(FILE_NAME), writer.toString());
  }

  /** Returns the body of this cluster's {@code POST /v1/admin/federate}, which exports nothing. */
  public Map<String, Object> createRequest(FederationFile remote) {
    return new HashMap<>(
        Map.of(
            "name", remote.name,
            "gateways",
                remote.gateways.stream()
                    .map(
                        gateway ->
                            Map.of(
                                "name",
                                gateway.name(),
                                "address",
                                gateway.address(),
                                "public_key",
                                gateway.publicKey(),
                                "link_kbps",
                                gateway.linkKbps()))
                    .toList(),
            "local_name", name,
            "local_gateways", gateways.stream().map(Federate.Gateway::name).toList(),
            "global_prefixes",
                Stream.concat(globalPrefixes.stream(), remote.globalPrefixes.stream())
                    .distinct()
                    .toList()));
  }
}
