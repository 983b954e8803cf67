package org.trackpicture.cli;

import java.io.IOException;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.trackpicture.client.TrackPictureClient;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.server.config.ClusterDirectory;
import org.trackpicture.server.config.ConfigException;
import org.trackpicture.server.config.PostSpec;
import org.trackpicture.server.config.RosterFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "add-post",
    description =
        "Add a post to the roster and write its bundle. After a failure, it is safe to run again.")
final class AddPostCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;

  @Parameters(paramLabel = "NAME", description = "The new post's name.")
  private String name;

  @Option(names = "--host", required = true, description = "Its host name or IP address.")
  private String host;

  @Option(
      names = "--peer-port",
      paramLabel = "PORT",
      description = "UDP port for other posts. Default: 7400.")
  private @Nullable Integer peerPort;

  @Option(names = "--http-port", paramLabel = "PORT", description = "Default: 8443.")
  private @Nullable Integer httpPort;

  @Option(names = "--cot-port", paramLabel = "PORT", description = "Default: 8089; 0 disables CoT.")
  private @Nullable Integer cotPort;

  @Option(names = "--link-kbps", paramLabel = "RATE", description = "Default: 10000.")
  private @Nullable Integer linkKbps;

  @Option(
      names = "--network",
      paramLabel = "NAME",
      description = "Its network, if the roster names several.")
  private @Nullable String network;

  @Option(names = "--non-voter", description = "The post does not count toward the quorum.")
  private boolean nonVoter;

  @Option(
      names = "--failure-domain",
      paramLabel = "NAME",
      description = "Default: the post's name.")
  private @Nullable String failureDomain;

  @Option(
      names = "--site",
      paramLabel = "NAME",
      description = "The site of the posts to which it stays connected.")
  private @Nullable String site;

  @Option(names = "--preferred-standby", paramLabel = "POST", description = "Repeatable.")
  private List<String> preferredStandbys = new ArrayList<>();

  @Option(
      names = "--host-name",
      paramLabel = "HOST",
      description = "A further name for its TLS certificate. Repeatable.")
  private List<String> hostNames = new ArrayList<>();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    ClusterDirectory directory = RosterClient.openDirectory(connection);
    TrackPictureClient client = connection.createAdminClient();
    Roster roster = RosterClient.fetchRoster(client);
    directory.checkSameCluster(roster);
    PostSpec post =
        RosterFile.parsePostOptions(
            getPostKeys(),
            roster.posts().stream()
                .filter(member -> !member.retired() && !member.name().equals(name))
                .toList());
    RosterPost existing = roster.findPost(name);
    if (directory.hasBundle(name)
        || (existing != null
            && !existing.publicKey().equals(directory.prepareTransportKey(name)))) {
      throw new ConfigException(
          "the name " + name + " is already used; a retired post's name cannot be reused either");
    }
    if (existing == null) {
      System.out.println(
          client.executeAdminCommand(
              "add-post",
              Map.of(
                  "name",
                  name,
                  "address",
                  post.peerAddress(),
                  "public_key",
                  directory.prepareTransportKey(name),
                  "link_kbps",
                  post.linkKbps(),
                  "voter",
                  post.voter(),
                  "network",
                  post.network(),
                  "failure_domain",
                  post.failureDomain(),
                  "site",
                  post.site(),
                  "preferred_standbys",
                  post.preferredStandbys())));
      roster = RosterClient.fetchRoster(client);
    }
    if (roster.findPost(name) == null) {
      throw new IOException(
          "the connected post's roster does not list " + name + " yet; run the command again");
    }
    RosterClient.updateBundles(directory, client);
    System.out.println(
        "Copy the bundle to its machine, and start it: trackpicture post --config "
            + directory.addBundle(post, roster));
    return 0;
  }

  private Map<String, ?> getPostKeys() {
    Map<String, @Nullable Object> keys =
        new HashMap<>(
            Map.of(
                "name",
                name,
                "host",
                host,
                "voter",
                !nonVoter,
                "preferred_standbys",
                preferredStandbys,
                "host_names",
                hostNames));
    keys.put("peer_port", peerPort);
    keys.put("http_port", httpPort);
    keys.put("cot_port", cotPort);
    keys.put("link_kbps", linkKbps);
    keys.put("network", network);
    keys.put("failure_domain", failureDomain);
    keys.put("site", site);
    keys.values().removeIf(Objects::isNull);
    return keys;
  }
}
