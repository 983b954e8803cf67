package org.trackpicture.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.trackpicture.cli.InstalledCluster.waitUntil;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.NetworkInterface;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.StreamSupport;
import org.trackpicture.client.Track;
import org.trackpicture.client.TrackPictureClient;

/** A cluster whose post kestrel has one feed of each kind. Tracks are read at another post. */
final class FeedCluster implements AutoCloseable {
  static final String DECODER_TIME_ZONE = "Asia/Tokyo";

  static final String MULTICAST_FEED = "cot-listen_udp-multicast";
  static final String ASTERIX_FEED = "asterix-listen_udp-multicast";
  static final String MULTICAST_GROUP = "239.255.77.1";

  /** Each name is a protocol and a transport, and optionally a suffix. */
  private static final List<String> FEED_NAMES =
      List.of(
          "cot-listen_tcp",
          "cot-listen_tcp-host",
          "cot-listen_udp",
          MULTICAST_FEED,
          "sbs-listen_tcp",
          "sbs-listen_tcp-skewed",
          "sbs-listen_udp",
          "sbs-connect_tcp",
          "ais-listen_tcp",
          "ais-listen_udp",
          "ais-connect_tcp",
          ASTERIX_FEED);

  final InstalledArchive archive;
  final InstalledCluster posts;
  final TrackPictureClient reader;
  private final TrackPictureClient ingress;
  private final Map<String, Integer> portsByFeed = new HashMap<>();

  FeedCluster(Path directory) throws Exception {
    archive = new InstalledArchive(directory);
    try {
      StringBuilder feeds = new StringBuilder();
      for (String name : FEED_NAMES) {
        portsByFeed.put(name, archive.allocatePort());
        String[] parts = name.split("-", -1);
        feeds.append(
            "[[feeds]]\nname = '%s'\nprotocol = '%s'\n%s = '%s:%d'\n"
                .formatted(
                    name,
                    parts[0],
                    parts[1],
                    name.endsWith("-multicast") ? MULTICAST_GROUP : "127.0.0.1",
                    getPort(name)));
        if (parts[0].equals("cot")) {
          feeds.append("allow_drops = true\n");
        }
        if (name.endsWith("-host")) {
          feeds.append("source = 'host'\n");
        }
        if (name.endsWith("-multicast")) {
          feeds.append(
              "interface = '%s'\naccuracy_m = 8\n".formatted(getLoopbackInterface().getName()));
        }
        feeds.append(
            name.equals("sbs-connect_tcp") ? "time_zone = '" + DECODER_TIME_ZONE + "'\n" : "");
      }
      posts =
          new InstalledCluster(
              archive,
              directory,
              Map.of(
                  "kestrel",
                  feeds.toString(),
                  "osprey",
                  """
                  [[cot_filters]]
                  client = 'coast'
                  filter = 'domain=sea&bbox=18,54,19,55'
                  [[cot_filters]]
                  client = 'harbour'
                  filter = 'domain=sea&bbox=1,1,2,2&id_prefix=mmsi'
                  """));
      reader = posts.createClient("osprey");
      ingress = posts.createClient("kestrel");
    } catch (Exception | AssertionError failure) {
      archive.close();
      throw failure;
    }
  }

  static NetworkInterface getLoopbackInterface() throws IOException {
    return NetworkInterface.getByInetAddress(InetAddress.getLoopbackAddress());
  }

  int getPort(String feedName) {
    return portsByFeed.get(feedName);
  }

  /** Sends {@code messages} on one new connection, or as one datagram each. */
  void sendMessages(String feedName, String... messages) throws IOException {
    if (feedName.contains("udp")) {
      try (DatagramSocket socket = new DatagramSocket()) {
        for (String message : messages) {
          byte[] bytes = message.getBytes(StandardCharsets.UTF_8);
          socket.send(
              new DatagramPacket(
                  bytes, bytes.length, InetAddress.getLoopbackAddress(), getPort(feedName)));
        }
      }
    } else {
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), getPort(feedName))) {
        socket.getOutputStream().write(String.join("", messages).getBytes(StandardCharsets.UTF_8));
      }
    }
  }

  JsonNode getFeedStatus(String feedName) throws IOException {
    return StreamSupport.stream(ingress.getStatus().path("feeds").spliterator(), false)
        .filter(feed -> feed.path("name").asText().equals(feedName))
        .findFirst()
        .orElseThrow();
  }

  /** Returns the count of an event, a result or a refusal reason at kestrel. */
  long getCount(String feedName, String counterName) throws IOException {
    JsonNode feed = getFeedStatus(feedName);
    return feed.path("counters").path(counterName).asLong()
        + feed.path("refused").path(counterName).asLong();
  }

  /** Sends {@code messages}, and waits until a counter has risen by {@code expectedIncrease}. */
  void sendAndCount(String feedName, String counterName, int expectedIncrease, String... messages)
      throws IOException {
    long expectedCount = getCount(feedName, counterName) + expectedIncrease;
    sendMessages(feedName, messages);
    waitUntil(
        () ->
            assertThat(getCount(feedName, counterName))
                .as("%s", getFeedStatus(feedName))
                .isEqualTo(expectedCount));
  }

  Track waitForTrack(String trackId, Predicate<Track> condition) throws IOException {
    return InstalledCluster.createWait()
        .until(() -> reader.findTrack(trackId), track -> track.filter(condition).isPresent())
        .orElseThrow();
  }

  Track waitForTrack(String trackId) throws IOException {
    return waitForTrack(trackId, track -> true);
  }

  void waitUntilDropped(String trackId) {
    waitUntil(() -> assertThat(reader.findTrack(trackId)).isEmpty());
  }

  @Override
  public void close() throws IOException {
    archive.close();
  }
}
