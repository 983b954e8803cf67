package org.trackpicture.core.ownership;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Incarnation;
import org.trackpicture.core.cluster.Pair;
import org.trackpicture.core.ownership.LogBatch.Operation;

class WitnessedOperationsTest {
  private static final Grant GRANT =
      new Grant(
          0,
          new Pair(1, new Incarnation(0, 1), new Incarnation(1, 1)),
          0,
          Grant.Reason.BOOTSTRAP,
          List.of());

  @Test
  void earlierDropOfASourceDoesNotReplaceTheLaterOne() {
    long id = Operation.getSourceDropId("radar");
    Operation earlier = new Operation(id, "", 1, 1, 0, false, 1_000);
    Operation later = new Operation(id, "", 2, 1, 0, false, 2_000);
    ShardLog log = new ShardLog();

    List.of(earlier, later, earlier).forEach(drop -> log.addWitnessedOperation(drop, GRANT));

    assertThat(log.getOperation(id)).isEqualTo(later);
  }
}
