package org.trackpicture.server.feed;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Accuracy;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.server.api.FilterParser;
import org.trackpicture.server.config.HostPort;
import org.trackpicture.server.config.TomlTable;
import org.trackpicture.server.report.InvalidReportException;
import org.trackpicture.server.report.ReportFields;

/** The {@code [[feeds]]} and {@code [[cot_filters]]} tables of a post's configuration. */
public record FeedsConfig(List<Feed> feeds, Map<String, TrackFilter> filtersByClient) {
  /** How a feed's bytes arrive. The lower-case name is the key of the address. */
  public enum Transport {
    CONNECT_TCP,
    LISTEN_TCP,
    LISTEN_UDP
  }

  /**
   * One sensor feed.
   *
   * @param interfaceName the only interface on which a multicast feed joins its group
   * @param defaultAccuracy applies where a message states none
   * @param allowsDrops whether its unauthenticated senders may drop any track
   */
  public record Feed(
      String name,
      FeedProtocol protocol,
      Transport transport,
      HostPort address,
      @Nullable ZoneId timeZone,
      @Nullable String interfaceName,
      Accuracy defaultAccuracy,
      boolean allowsDrops,
      FeedSenders.Scope sourceScope,
      Map<String, RadarSite> radarSites) {}

  public static FeedsConfig read(TomlTable post, Precision precision) {
    List<Feed> feeds = new ArrayList<>();
    Set<String> names = new HashSet<>(Set.of(TakServer.FEED_NAME));
    for (TomlTable table : post.getTables("feeds")) {
      Feed feed = readFeed(table);
      if (!feed.name().matches("[\\w-]{1,64}") || !names.add(feed.name())) {
        throw table.createError(
            "name", "expected 1 to 64 letters, digits, '-' or '_', and a name that is not in use");
      }
      feeds.add(feed);
    }
    Map<String, TrackFilter> filtersByClient = new HashMap<>();
    for (TomlTable table : post.getTables("cot_filters")) {
      if (filtersByClient.put(
              table.getString("client"),
              table.parseString("filter", query -> FilterParser.parseQuery(query, precision)))
          != null) {
        throw table.createError("client", "the client already has a filter");
      }
      table.rejectUnknownKeys();
    }
    return new FeedsConfig(List.copyOf(feeds), Map.copyOf(filtersByClient));
  }

  private static Feed readFeed(TomlTable table) {
    List<Transport> transports =
        Arrays.stream(Transport.values())
            .filter(transport -> table.hasKey(getKey(transport)))
            .toList();
    if (transports.size() != 1) {
      throw table.createError(
          "name", "the feed needs exactly one of connect_tcp, listen_tcp and listen_udp");
    }
    // The protocol has no default; reading it as a string first reports a missing key.
    table.getString("protocol");
    Feed feed =
        new Feed(
            table.getString("name"),
            table.getEnum("protocol", FeedProtocol.COT),
            transports.get(0),
            table.parseString(getKey(transports.get(0)), HostPort::parse),
            table.hasKey("time_zone")
                ? table.parseString("time_zone", FeedsConfig::parseZone)
                : null,
            table.hasKey("interface") ? table.getString("interface") : null,
            new Accuracy(
                table.getDouble("accuracy_m", 0, ReportFields.MAX_ACCURACY, Double.NaN),
                table.getDouble("alt_accuracy_m", 0, ReportFields.MAX_ACCURACY, Double.NaN),
                table.getDouble("speed_accuracy_mps", 0, ReportFields.MAX_ACCURACY, Double.NaN),
                table.getDouble("course_accuracy_deg", 0, 360, Double.NaN)),
            table.getBoolean("allow_drops", false),
            // A feed that connects always reaches the same program.
            table.getEnum(
                "source",
                transports.get(0) == Transport.CONNECT_TCP
                    ? FeedSenders.Scope.HOST
                    : FeedSenders.Scope.CONNECTION),
            readRadarSites(table));
    if (!feed.radarSites().isEmpty() && feed.protocol() != FeedProtocol.ASTERIX) {
      throw table.createError("radars", "applies only to the protocol asterix");
    }
    if (feed.interfaceName() != null && !isMulticast(feed)) {
      throw table.createError(
          "interface", "applies only to a listen_udp with a multicast IP address");
    }
    table.rejectUnknownKeys();
    return feed;
  }

  private static Map<String, RadarSite> readRadarSites(TomlTable table) {
    try {
      return RadarSite.parseTable(table.getStrings("radars"));
    } catch (InvalidReportException exception) {
      throw table.createError("radars", String.valueOf(exception.getMessage()));
    }
  }

  private static boolean isMulticast(Feed feed) {
    InetAddress host = NetUtil.createInetAddressFromIpAddressString(feed.address().host());
    return feed.transport() == Transport.LISTEN_UDP && host != null && host.isMulticastAddress();
  }

  private static String getKey(Transport transport) {
    return transport.name().toLowerCase(Locale.ROOT);
  }

  private static ZoneId parseZone(String text) {
    try {
      return ZoneId.of(text);
    } catch (DateTimeException exception) {
      throw new IllegalArgumentException(
          "expected a time zone such as UTC, +02:00 or Europe/Warsaw", exception);
    }
  }
}
