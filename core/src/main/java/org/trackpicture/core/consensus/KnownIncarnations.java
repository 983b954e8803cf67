package org.trackpicture.core.consensus;

import java.util.List;
import org.trackpicture.core.cluster.LocalPost;
import org.trackpicture.core.wire.Hashes;

/**
 * A voter's incarnation vector, in an answer. A radio exchanges answers with every post, so whole
 * vectors would cost it the square of the roster size.
 *
 * @param voterNumber the voter's own entry
 * @param requesterNumber its entry for the receiver
 * @param numbers the whole vector, or empty if the request's digest showed an equal one
 */
record KnownIncarnations(long voterNumber, long requesterNumber, List<Long> numbers) {
  static long computeDigest(LocalPost local) {
    return local.getIncarnationNumbers().stream()
        .mapToLong(Long::longValue)
        .reduce(0, Hashes::combineHashes);
  }

  static KnownIncarnations createAnswer(LocalPost local, int requesterId, long requesterDigest) {
    return new KnownIncarnations(
        local.getIncarnation().number(),
        local.getIncarnationNumber(requesterId),
        computeDigest(local) == requesterDigest ? List.of() : local.getIncarnationNumbers());
  }
}
