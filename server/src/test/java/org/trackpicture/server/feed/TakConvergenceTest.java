package org.trackpicture.server.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.core.facts.MergeState;
import org.trackpicture.core.facts.TrackFacts;
import org.trackpicture.core.facts.TrackVersions;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Affiliation;
import org.trackpicture.core.track.AlertKind;
import org.trackpicture.core.track.Attributes;
import org.trackpicture.core.track.CotAtoms;
import org.trackpicture.core.track.Description;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Precision;
import org.trackpicture.core.track.Quality;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.server.fanout.FakePost;
import org.trackpicture.server.fanout.LocalContact;
import org.trackpicture.server.fanout.LocalContacts;
import org.trackpicture.server.fanout.Subscription;
import org.trackpicture.server.fanout.SubscriptionRequest;

/**
 * After random changes, outages and restarts, a device's markers and warnings equal the picture.
 */
@Timeout(120)
class TakConvergenceTest {
  private static final int TRACK_COUNT = 300;
  private static final long SEED = 20_270_110;
  private static final List<String> ALERT_TYPES = List.of("b-a-o-tbl", "b-r-f-h-c", "b-a-g");
  private static final TrackFilter HOSTILE =
      new TrackFilter(
          -1, -1, 1_000, 1_000, TrackFilter.ANY_VALUE_MASK, 1 << Affiliation.HOSTILE.ordinal(), "");

  @TempDir Path directory;
  private final SplittableRandom random = new SplittableRandom(SEED);
  private final Map<TrackFilter, TakDevice> devicesByFilter =
      Map.of(TrackFilter.ALL, new TakDevice(), HOSTILE, new TakDevice());
  private final Map<String, TrackState> savedById = new TreeMap<>();
  private final List<Subscription> subscriptions = new ArrayList<>();
  private FakePost post;
  private SentMarkers markers;
  private long nowMillis = FakePost.NOW_MILLIS;

  @AfterEach
  void closePost() {
    post.close();
  }

  @Test
  void deviceThatReturnsToItsPostEndsWithThePicture() {
    startPost("kestrel");
    connectDevices();
    changeSavedTracks(true);
    addContacts();
    waitForConvergence();

    disconnectDevices();
    changeSavedTracks(true);
    startPost("kestrel");
    connectDevices();
    waitForConvergence();

    changeSavedTracks(true);
    waitForConvergence();
    devicesByFilter.values().forEach(TakDevice::pauseReading);
    for (int count = 0; count < 8; count++) {
      changeSavedTracks(true);
    }
    devicesByFilter.values().forEach(TakDevice::resumeReading);
    waitForConvergence();

    disconnectDevices();
    changeSavedTracks(true);
    connectDuringOutage();
    waitForConvergence();
  }

  /** The second post follows the picture, but has sent the device nothing. */
  @Test
  void deviceThatMovesToAnotherPostEndsWithItsPicture() {
    startPost("kestrel");
    connectDevices();
    changeSavedTracks(false);
    waitForConvergence();

    disconnectDevices();
    startPost("osprey");
    changeSavedTracks(false);
    connectDuringOutage();
    waitForConvergence();
  }

  /** A restart loses the contacts. */
  private void startPost(String name) {
    if (post != null) {
      markers.writeFiles();
      post.close();
    }
    post = new FakePost();
    post.nowMillis = nowMillis;
    markers = new SentMarkers(List.of(directory.resolve(name)));
    savedById.values().forEach(post.fanOut::onTrack);
    post.fanOut.startThread(post);
    post.fanOut.awaitCycle().join();
  }

  private void connectDuringOutage() {
    post.state = PostStatus.State.CUT_OFF;
    addContacts();
    connectDevices();
    FakePost.waitUntil(
        () -> devicesByFilter.get(TrackFilter.ALL).getTypesByUid().containsKey("last" + nowMillis));
    post.state = PostStatus.State.CONNECTED;
  }

  private void connectDevices() {
    devicesByFilter.forEach(
        (filter, device) -> {
          TakSession session =
              new TakSession(
                  new TakAuthors(),
                  new TakAuthors.Client("viewer", InetAddress.getLoopbackAddress()),
                  new CotEncoder("cluster"),
                  post.fanOut.getLocalContacts()::findContact,
                  new MarkerSweep(
                      markers, filter.equals(HOSTILE) ? "hostile" : SentMarkers.UNFILTERED),
                  new ClientMarkers());
          Subscription subscription =
              post.fanOut.openSubscription(
                  new SubscriptionRequest(
                      filter, SubscriptionRequest.Mode.STREAM, false, true, true),
                  session,
                  device.openConnection());
          session.setResender(subscription::resendTrack);
          session.setTrackFinder(subscription::findMatchingTrack);
          subscriptions.add(subscription);
        });
    post.fanOut.awaitCycle().join();
  }

  private void disconnectDevices() {
    devicesByFilter.values().forEach(TakDevice::closeConnection);
    subscriptions.forEach(Subscription::cancelStream);
  }

  /** With {@code includesRestores}, a track can also lose its alerts without any record. */
  private void changeSavedTracks(boolean includesRestores) {
    for (int count = 0; count < 3 * TRACK_COUNT; count++) {
      String trackId = "t" + random.nextInt(TRACK_COUNT);
      TrackState held = savedById.get(trackId);
      advanceTime(10);
      TrackState next = createSuccessor(trackId, held, includesRestores);
      long version = held == null ? 1 : held.version() + 1;
      TrackState track =
          new TrackState(
              trackId, version, 1, 0, next.observation(), next.attributes(), next.dropped());
      savedById.put(trackId, track);
      post.fanOut.onTrack(track);
    }
    post.fanOut.awaitCycle().join();
  }

  private void advanceTime(long durationMillis) {
    nowMillis += durationMillis;
    post.nowMillis = nowMillis;
  }

  private TrackState createSuccessor(String trackId, TrackState held, boolean includesRestores) {
    Request position = createReport(trackId, random.nextBoolean() ? "a-h-G" : "a-f-G");
    AlertKind kind = AlertKind.values()[random.nextInt(ALERT_TYPES.size())];
    return switch (held == null ? 0 : random.nextInt(includesRestores ? 8 : 7)) {
      case 0 -> FakePost.joinRequests(held, position);
      case 1, 2 ->
          FakePost.joinRequests(held, createReport(trackId, ALERT_TYPES.get(kind.ordinal())));
      case 3, 4 ->
          FakePost.joinRequests(
              held, Request.Withdrawal.createCancellation(trackId, "device", nowMillis, kind));
      case 5 ->
          FakePost.joinRequests(held, new Request.Withdrawal(trackId, "device", nowMillis, true));
      case 6 -> separateAlias(FakePost.joinRequests(null, position));
      default -> FakePost.joinRequests(null, position);
    };
  }

  /** The alias has taken the track's alerts along. */
  private TrackState separateAlias(TrackState track) {
    MergeState merge =
        new MergeState(
            "z", track.id(), nowMillis, MergeState.Phase.SEPARATED, Origin.NONE, true, null);
    return TrackVersions.createState(
        track.id(),
        TrackFacts.deriveFacts(track, FakePost.SETTINGS).withMerges(List.of(merge)),
        FakePost.SETTINGS);
  }

  private void addContacts() {
    advanceTime(1_000);
    List<Request> requests = new ArrayList<>();
    for (int index = random.nextInt(3); index < TRACK_COUNT + 50; index += 3) {
      requests.add(
          createReport("t" + index, List.of("b-a-o-tbl", "a-h-G", "a-f-G").get(random.nextInt(3))));
    }
    requests.add(createReport("last" + nowMillis, "a-h-G"));
    LocalContacts contacts = post.fanOut.getLocalContacts();
    contacts.addAcceptedRequests(requests);
    FakePost.waitUntil(() -> contacts.findContact("last" + nowMillis) != null);
    post.fanOut.awaitCycle().join();
  }

  private Request.Report createReport(String trackId, String type) {
    Description description =
        Attributes.isAlertType(type)
            ? new Description(null, null, null, type)
            : new Description(Domain.LAND, CotAtoms.getAffiliation(type), null, type);
    return new Request.Report(
            trackId, new Observation(0, 100, 100, 0, 0, 0), "device", description, Quality.NONE)
        .withTime(nowMillis, Precision.STANDARD);
  }

  private void waitForConvergence() {
    devicesByFilter.forEach(
        (filter, device) ->
            Awaitility.await()
                .atMost(Duration.ofSeconds(30))
                .untilAsserted(() -> assertShowsPicture(device, filter)));
  }

  private void assertShowsPicture(TakDevice device, TrackFilter filter) {
    Map<String, TrackState> shownById = new TreeMap<>(savedById);
    shownById.values().removeIf(track -> !filter.matches(track));
    for (LocalContact contact : post.fanOut.getLocalContacts().getContacts()) {
      if (shownById.containsKey(contact.state().id()) || filter.matches(contact.state())) {
        shownById.put(contact.state().id(), contact.state());
      }
    }
    Map<String, String> expectedTypes = new TreeMap<>();
    shownById.forEach(
        (trackId, track) -> {
          expectedTypes.put(trackId, new CotTrackEvent(track, Precision.STANDARD).getType());
          track.attributes().alerts().stream()
              .skip(1)
              .forEach(
                  alert ->
                      expectedTypes.put(
                          trackId + CotEncoder.getAlertUidSuffix(alert.kind()), alert.cotType()));
        });

    assertThat(device.getWarningUids())
        .as("seed %d, %s", SEED, filter)
        .containsExactlyInAnyOrderElementsOf(
            expectedTypes.keySet().stream()
                .filter(uid -> expectedTypes.get(uid).startsWith("b-a-"))
                .toList());
    assertThat(device.getTypesByUid().entrySet())
        .as("seed %d, %s", SEED, filter)
        .containsExactlyInAnyOrderElementsOf(expectedTypes.entrySet());
  }
}
