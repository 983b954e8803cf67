package org.trackpicture.core.track;

import java.util.Comparator;
import java.util.List;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/**
 * The ids of a track's latest operations, newest first. Every replica that has an operation's
 * effect has its id, so a repetition is recognized even after the loss of both logs.
 */
public record AppliedOperations(List<Operation> operations) {
  public static final AppliedOperations NONE = new AppliedOperations(List.of());

  /** An operation id is remembered for this time: three times the longest outage of a link. */
  public static final long RETENTION_MILLIS = 1_800_000;

  /** Each further operation sends all of the ids to every radio again. */
  private static final int MAX_COUNT = 8;

  public record Operation(long timeMillis, long id) {}

  public static AppliedOperations fromRequest(Request.Dated request) {
    return new AppliedOperations(
        List.of(new Operation(request.origin().decidedAtMillis(), request.operationId())));
  }

  public boolean containsId(long id) {
    return operations.stream().anyMatch(operation -> operation.id() == id);
  }

  public OptionalLong findTimeMillis(long id) {
    return operations.stream()
        .filter(operation -> operation.id() == id)
        .mapToLong(Operation::timeMillis)
        .findFirst();
  }

  /** Returns the id that the next operation would evict from a full list. */
  public OptionalLong findNextEvictedId() {
    return operations.size() < MAX_COUNT
        ? OptionalLong.empty()
        : OptionalLong.of(operations.get(MAX_COUNT - 1).id());
  }

  AppliedOperations mergeOperations(AppliedOperations other) {
    if (other.operations.isEmpty()) {
      return this;
    }
    List<Operation> latest =
        Stream.concat(operations.stream(), other.operations.stream())
            .distinct()
            .sorted(
                Comparator.comparingLong(Operation::timeMillis)
                    .thenComparingLong(Operation::id)
                    .reversed())
            .limit(MAX_COUNT)
            .toList();
    long minMillis = latest.get(0).timeMillis() - RETENTION_MILLIS;
    return new AppliedOperations(
        latest.stream().filter(operation -> operation.timeMillis() >= minMillis).toList());
  }

  void writeTo(ByteWriter writer) {
    writer.writeList(
        operations,
        (operation, output) ->
            output.writeSigned(operation.timeMillis()).writeUnsigned(operation.id()));
  }

  static AppliedOperations readFrom(ByteReader reader) {
    return new AppliedOperations(
        reader.readList(input -> new Operation(input.readSigned(), input.readUnsigned())));
  }
}
