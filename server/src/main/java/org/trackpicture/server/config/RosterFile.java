package org.trackpicture.server.config;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.track.Precision;

/** Reads the short roster that an administrator gives to {@code init}, and fills in defaults. */
public final class RosterFile {
  private static final int DEFAULT_PEER_PORT = 7400;
  private static final int DEFAULT_HTTP_PORT = 8443;
  private static final int DEFAULT_COT_PORT = 8089;
  private static final int MAX_PORT = 65_535;
  private static final int MIN_POST_COUNT = 2;
  private static final int MAX_POST_COUNT = 1000;
  public static final Pattern POST_NAME = Pattern.compile("[a-z][a-z0-9-]{0,31}");
  private static final String COMMAND_LINE = "command line";

  private RosterFile() {}

  public static ClusterSpec loadFile(Path file) {
    return readCluster(TomlTable.loadFile(file));
  }

  /** Takes the keys of a roster file from command-line options. */
  public static ClusterSpec parseOptions(Map<String, ?> values) {
    return readCluster(TomlTable.wrapValues(COMMAND_LINE, values));
  }

  /** Takes the keys of one {@code [[post]]} table, for a post that joins {@code members}. */
  public static PostSpec parsePostOptions(Map<String, ?> values, List<RosterPost> members) {
    TomlTable table = TomlTable.wrapValues(COMMAND_LINE, values);
    PostSpec post = readPost(table, members.stream().map(RosterPost::address).toList());
    checkStandbys(table, post, members.stream().map(RosterPost::name).toList());
    return post;
  }

  private static ClusterSpec readCluster(TomlTable table) {
    List<TomlTable> postTables = table.getTables("post");
    List<PostSpec> posts = new ArrayList<>();
    List<String> names = new ArrayList<>();
    for (TomlTable postTable : postTables) {
      PostSpec post = readPost(postTable, posts.stream().map(PostSpec::peerAddress).toList());
      if (names.contains(post.name())) {
        throw postTable.createError("name", "an earlier post has the same name");
      }
      checkPorts(postTable, post, posts);
      posts.add(post);
      names.add(post.name());
    }
    makeVoterCountOdd(postTables, posts);
    ClusterSpec spec =
        new ClusterSpec(
            table.getEnum("precision", Precision.STANDARD),
            1000L
                * table.getInt(
                    "expiry_seconds",
                    ClusterFile.MIN_EXPIRY_SECONDS,
                    ClusterFile.MAX_EXPIRY_SECONDS,
                    (int) (ClusterSpec.DEFAULT_EXPIRY_MILLIS / 1000)),
            table.getInt(
                "max_tracks_per_shard",
                1,
                ClusterFile.MAX_TRACKS_PER_SHARD,
                ClusterSpec.DEFAULT_MAX_TRACKS_PER_SHARD),
            ClusterFile.readStandbyCount(table),
            ClusterFile.readAutoMerge(table),
            table.getBoolean("tls", !posts.stream().allMatch(PostSpec::isLoopback)),
            posts);
    table.rejectUnknownKeys();
    if (posts.size() < MIN_POST_COUNT || posts.size() > MAX_POST_COUNT) {
      throw table.createError(
          "post",
          "found "
              + posts.size()
              + " posts; expected "
              + MIN_POST_COUNT
              + " (an owner and a standby) to "
              + MAX_POST_COUNT);
    }
    if (posts.stream().noneMatch(PostSpec::voter)) {
      throw table.createError("post", "every post has voter = false; expected at least one voter");
    }
    for (int index = 0; index < posts.size(); index++) {
      checkStandbys(postTables.get(index), posts.get(index), names);
      checkNetworks(postTables.get(index), posts.get(index), posts);
    }
    return spec;
  }

  /**
   * An even number of voters tolerates no more losses than one voter fewer, and a partition can
   * leave no side with a quorum. The last of the slowest posts without a {@code voter} key
   * therefore does not vote. Four voters stay, because with three, a start needs all of them.
   */
  private static void makeVoterCountOdd(List<TomlTable> postTables, List<PostSpec> posts) {
    long voterCount = posts.stream().filter(PostSpec::voter).count();
    if (voterCount > 4 && voterCount % 2 == 0) {
      IntStream.range(0, posts.size())
          .filter(index -> !postTables.get(index).hasKey("voter"))
          .reduce(
              (slowest, index) ->
                  posts.get(index).linkKbps() <= posts.get(slowest).linkKbps() ? index : slowest)
          .ifPresent(index -> posts.set(index, posts.get(index).withoutVote()));
    }
  }

  /** Default ports rise by 1 for each earlier post on the same host. */
  private static PostSpec readPost(TomlTable table, List<String> earlierPeerAddresses) {
    String name = table.getString("name");
    if (!POST_NAME.matcher(name).matches()) {
      throw table.createError(
          "name", "expected 1 to 32 lower-case letters, digits or '-', starting with a letter");
    }
    String host = table.parseString("host", HostPort::validatePostHost);
    int portOffset =
        (int)
            earlierPeerAddresses.stream()
                .filter(address -> HostPort.parse(address).host().equals(host))
                .count();
    HostPort peerAddress =
        new HostPort(host, table.getInt("peer_port", 1, MAX_PORT, DEFAULT_PEER_PORT + portOffset));
    if (peerAddress.isWildcard()) {
      throw table.createError(
          "host", "expected an address at which other posts can reach this one");
    }
    // A wildcard address stays valid when the post relocates.
    String bindHost = peerAddress.isLoopback() ? host : "0.0.0.0";
    int httpPort = table.getInt("http_port", 1, MAX_PORT, DEFAULT_HTTP_PORT + portOffset);
    int cotPort = table.getInt("cot_port", 0, MAX_PORT, DEFAULT_COT_PORT + portOffset);
    if (cotPort == httpPort) {
      throw table.createError("cot_port", "http_port has the same value");
    }
    List<String> hostNames = table.getStrings("host_names");
    try {
      hostNames.forEach(HostPort::validateHost);
    } catch (IllegalArgumentException exception) {
      throw table.createError("host_names", ErrorMessages.describeError(exception));
    }
    return new PostSpec(
        name,
        peerAddress.toString(),
        new HostPort(bindHost, peerAddress.port()).toString(),
        new HostPort(bindHost, httpPort).toString(),
        cotPort == 0 ? null : new HostPort(bindHost, cotPort).toString(),
        table.getInt(
            "link_kbps",
            PostSpec.MIN_LINK_KBPS,
            PostSpec.MAX_LINK_KBPS,
            PostSpec.DEFAULT_LINK_KBPS),
        table.getBoolean("voter", true),
        table.getString("failure_domain", name),
        table.getStrings("preferred_standbys"),
        table.getString("data_dir", "data"),
        hostNames,
        table.hasKey("network") ? table.parseString("network", Bearers::checkNetwork) : "",
        Bearers.readRosterTables(table, peerAddress),
        table.hasKey("site") ? table.parseString("site", PostSpec::checkSite) : "");
  }

  private static void checkPorts(TomlTable table, PostSpec post, List<PostSpec> earlierPosts) {
    for (PostSpec earlier : earlierPosts) {
      for (String address : post.getPeerAddresses()) {
        if (earlier.getPeerAddresses().contains(address)) {
          throw table.createError("peer_port", "post " + earlier.name() + " also uses " + address);
        }
      }
      if (earlier.getUrl(false).equals(post.getUrl(false))) {
        throw table.createError(
            "http_port", "post " + earlier.name() + " uses the same host and port");
      }
    }
  }

  /** A misspelled network would leave a bearer unused until the day it is needed. */
  private static void checkNetworks(TomlTable table, PostSpec post, List<PostSpec> posts) {
    for (String network : post.getNetworks()) {
      if (posts.stream()
          .noneMatch(other -> !other.equals(post) && other.getNetworks().contains(network))) {
        throw table.createError(
            "network", "no other post has a bearer on network '" + network + "'");
      }
    }
  }

  private static void checkStandbys(TomlTable table, PostSpec post, List<String> names) {
    for (String standby : post.preferredStandbys()) {
      if (standby.equals(post.name()) || !names.contains(standby)) {
        throw table.createError(
            "preferred_standbys", standby + " is not another post of the roster");
      }
    }
  }
}
