package org.trackpicture.core.ownership;

import java.util.ArrayList;
import java.util.List;
import org.trackpicture.core.ownership.LogBatch.Operation;
import org.trackpicture.core.track.Origin;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;
import org.trackpicture.core.wire.Hashes;

/**
 * Keeps the times of superseded withdrawals among a log's operations. They make no version, but the
 * alerts that they cancel can still reach the next owner.
 */
final class SupersededWithdrawals {
  private static final String ANY_SOURCE = "";

  private SupersededWithdrawals() {}

  /** Returns the operations that it has appended to {@code log}. */
  static List<Operation> appendOperations(
      ShardLog log, TrackState held, Request.Withdrawal withdrawal) {
    List<Operation> operations = new ArrayList<>();
    long timeMillis = withdrawal.timeMillis();
    if (withdrawal.drops()
        || AlertRules.hasAlert(held)
        || timeMillis <= held.attributes().times().withdrawal().decidedAtMillis()) {
      return operations;
    }
    for (String source : List.of(withdrawal.source(), ANY_SOURCE)) {
      long id = computeId(held, source);
      Operation earlier = log.getOperation(id);
      if (earlier == null || earlier.sequencedAtMillis() < timeMillis) {
        Operation operation =
            new Operation(
                id, held.id(), held.version(), held.epoch(), held.ownerId(), true, timeMillis);
        log.appendOperation(operation);
        operations.add(operation);
      }
    }
    return operations;
  }

  /** Gives {@code order} the times that concern an alert of {@code alertSource}. */
  static void restoreTimes(ShardLog log, TrackState held, String alertSource, RequestOrder order) {
    for (String source : List.of(alertSource, ANY_SOURCE)) {
      Operation operation = log.getOperation(computeId(held, source));
      if (operation != null) {
        order.setUnstoredTimes(
            held.id(),
            order.getTimes(held).withWithdrawal(new Origin(source, operation.sequencedAtMillis())));
      }
    }
  }

  private static long computeId(TrackState held, String source) {
    return Hashes.combineHashes(
        Hashes.hashText(held.id()), Hashes.hashText("withdrawal " + source));
  }
}
