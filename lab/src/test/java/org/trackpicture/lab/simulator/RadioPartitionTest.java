package org.trackpicture.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.Precision;

/** Radios that lose all fast posts at once. All times are simulated. */
class RadioPartitionTest {
  private static LoadedCluster startCluster(
      int satelliteCount, int radioCount, int trackCount, int reportsPerSecond) {
    List<LinkClass> links =
        new ArrayList<>(Collections.nCopies(satelliteCount, LinkClass.SATELLITE));
    links.addAll(Collections.nCopies(radioCount, LinkClass.RADIO));
    LoadedCluster loaded =
        new LoadedCluster(links, Precision.STANDARD, trackCount, reportsPerSecond, 1);
    loaded.runForMillis(40_000);
    return loaded;
  }

  private static List<Machine> isolateRadios(LoadedCluster loaded) {
    List<Machine> radios =
        loaded.cluster.getMachines().stream()
            .filter(machine -> machine.configuredLinkClass.equals(LinkClass.RADIO))
            .toList();
    loaded.cluster.network.addCut(
        SimulatedNetwork.Cut.createPartition(radios.stream().map(radio -> radio.postId).toList()));
    return radios;
  }

  private static long countSentBytes(List<Machine> machines) {
    return machines.stream().mapToLong(machine -> machine.uplink.getTransmittedBytes()).sum();
  }

  @Test
  void radiosWithoutAQuorumReachTheSamePictureAndThenStopOffering() {
    LoadedCluster loaded = startCluster(4, 3, 24_000, 4_000);
    List<Machine> radios = isolateRadios(loaded);
    loaded.runForMillis(90_000);
    long startByteCount = countSentBytes(radios);

    loaded.runForMillis(20_000);

    long meanKbps = (countSentBytes(radios) - startByteCount) * Byte.SIZE / 20_000 / radios.size();
    assertThat(meanKbps).isLessThan(LinkClass.RADIO.kbps / 5);
    assertThat(radios.stream().map(radio -> radio.getProcess().getPicture()).distinct().count())
        .isEqualTo(1);
  }

  @Test
  void radiosWithAQuorumLearnEveryNewGrantWithoutDigests() {
    LoadedCluster loaded = startCluster(3, 9, 1_000, 200);
    List<Machine> radios = isolateRadios(loaded);

    loaded.runForMillis(3_500);

    assertThat(loaded.getGrants())
        .allMatch(grant -> Math.min(grant.owner().postId(), grant.standby().postId()) >= 3);
    for (Machine radio : radios) {
      assertThat(LoadedCluster.getStatus(radio).shards())
          .extracting(PostStatus.Shard::grant)
          .isEqualTo(loaded.getGrants());
    }
  }
}
