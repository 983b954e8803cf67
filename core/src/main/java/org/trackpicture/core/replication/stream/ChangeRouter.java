package org.trackpicture.core.replication.stream;

import java.util.Arrays;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.replication.replica.ReplicaEntry;
import org.trackpicture.core.track.TrackState;

/** Passes each change of the replica to the streams that encode its shard, and to no others. */
final class ChangeRouter {
  /** A stream with its own encoder. It can add or remove receivers while it handles a change. */
  interface Receiver {
    void onChange(UnsentChanges.Change change);
  }

  private final Receiver[][] receiversByShard;

  ChangeRouter(int shardCount) {
    receiversByShard = new Receiver[shardCount][0];
  }

  /** Does nothing if {@code receiver} already gets the changes of {@code shard}. */
  void addReceiver(int shard, Receiver receiver) {
    receiversByShard[shard] =
        Stream.concat(Arrays.stream(receiversByShard[shard]), Stream.of(receiver))
            .distinct()
            .toArray(Receiver[]::new);
  }

  void removeReceiver(int shard, Receiver receiver) {
    receiversByShard[shard] =
        Arrays.stream(receiversByShard[shard])
            .filter(other -> !other.equals(receiver))
            .toArray(Receiver[]::new);
  }

  void routeChange(
      ReplicaEntry entry, TrackState state, @Nullable TrackState previous, long nowMillis) {
    Receiver[] receivers = receiversByShard[entry.shard];
    if (receivers.length > 0) {
      UnsentChanges.Change change = new UnsentChanges.Change(entry, state, previous, nowMillis);
      for (Receiver receiver : receivers) {
        receiver.onChange(change);
      }
    }
  }
}
