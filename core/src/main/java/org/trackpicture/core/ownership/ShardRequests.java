package org.trackpicture.core.ownership;

import java.util.Collections;
import java.util.List;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

/**
 * Requests of one shard that reach its owner together.
 *
 * @param tag a random number that all copies of these requests share
 * @param mayBeSequenced whether an earlier copy of them was sent and can have been sequenced
 */
public record ShardRequests(int shard, List<Request> requests, int tag, boolean mayBeSequenced) {
  /** Returns {@code result} once for each request. */
  List<Result> repeatResult(Result result) {
    return Collections.nCopies(requests.size(), result);
  }

  int getCount() {
    return requests.size();
  }
}
