package org.trackpicture.lab.agent;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.history.Event;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.HistoryWriter;
import org.trackpicture.lab.scenario.Scenario;

/** Each recorded move exempts a post from {@code bystander_link_ratio_max} for one loss. */
class SensorRouterTest {
  private static final int HOME_INDEX = 0;
  private static final int NEXT_INDEX = 1;

  @TempDir Path directory;
  private Recorder recorder;
  private SensorRouter router;
  private int nowMillis;

  @BeforeEach
  void createRouter() throws IOException {
    LabSpec lab = Scenario.loadFile(Path.of("../scenarios/smoke.toml")).lab();
    HistoryHeader.Run run =
        new HistoryHeader.Run("test", 1, 1, null, 0, 0, 1000, 1, lab, List.of(""), Map.of(), 0);
    HistoryHeader header = new HistoryHeader(HistoryHeader.FORMAT_VERSION, run, 0, 1, List.of());
    recorder = new Recorder(run, new HistoryWriter(directory, header));
    router = new SensorRouter(recorder, () -> nowMillis);
  }

  @Test
  void eachOutageRecordsOneMove() throws IOException {
    for (int outageCount = 0; outageCount < 2; outageCount++) {
      injectFault(Fault.Action.PAUSE);
      assertThat(routeReports()).containsOnly(NEXT_INDEX);
      injectFault(Fault.Action.RESUME);
      router.onPostState(HOME_INDEX, "connected");
      assertThat(routeReports()).containsOnly(HOME_INDEX);
    }
    assertThat(loadMoveTargets()).containsExactly(NEXT_INDEX, NEXT_INDEX);
  }

  @Test
  void reportsThatAnIsolatedPostStillGetsRecordNoFurtherMove() throws IOException {
    injectFault(Fault.Action.ISOLATE);
    router.onPostState(HOME_INDEX, "cut_off");
    assertThat(routeReports()).containsOnly(HOME_INDEX, NEXT_INDEX);
    assertThat(loadMoveTargets()).containsExactly(NEXT_INDEX);
  }

  @Test
  void restartedPostNeedNotSaveRequestsUntilItIsConnected() {
    injectFault(Fault.Action.KILL);
    injectFault(Fault.Action.RESTART);
    router.onPostState(HOME_INDEX, "recovering");
    assertThat(router.mustSaveRequests(HOME_INDEX)).isFalse();

    router.onPostState(HOME_INDEX, "connected");
    router.onPostState(HOME_INDEX, "");

    assertThat(router.mustSaveRequests(HOME_INDEX)).isTrue();
  }

  @Test
  void restartedPostMustSaveRequestsAfterTheStartTimeout() {
    injectFault(Fault.Action.KILL);
    nowMillis = 100_000;
    injectFault(Fault.Action.RESTART);
    router.onPostState(HOME_INDEX, "recovering");

    nowMillis += 59_999;
    assertThat(router.mustSaveRequests(HOME_INDEX)).isFalse();
    nowMillis++;
    assertThat(router.mustSaveRequests(HOME_INDEX)).isTrue();
  }

  private void injectFault(Fault.Action action) {
    router.onFault(Fault.create(action, List.of(recorder.run.getPostName(HOME_INDEX))));
  }

  private List<Integer> routeReports() {
    return IntStream.range(0, 100).mapToObj(unused -> router.selectPost(HOME_INDEX)).toList();
  }

  private List<Integer> loadMoveTargets() throws IOException {
    recorder.writer.close();
    return History.loadHistory(List.of(directory), List.of())
        .getEvents(Event.DutyAdded.class)
        .stream()
        .map(Event.DutyAdded::postIndex)
        .toList();
  }
}
