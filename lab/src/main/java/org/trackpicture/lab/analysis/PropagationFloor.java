package org.trackpicture.lab.analysis;

import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.trackpicture.lab.cluster.LabPost;
import org.trackpicture.lab.history.History;
import org.trackpicture.lab.history.HistoryHeader;
import org.trackpicture.lab.history.Submission;
import org.trackpicture.lab.history.TrackHistory;

/**
 * The latencies that the links' delays alone give a run's reports under the best placement: a post
 * owns its home shards, and the fast posts with the lowest delays have all other roles. The floor
 * depends on the scenario and the seed, and not on the posts' build.
 */
final class PropagationFloor {
  final Histogram submitToShown = new Histogram(3);
  final Histogram savedToShown = new Histogram(3);

  private final Map<WritePath, Histogram> submitToSavedByPath = new EnumMap<>(WritePath.class);
  private final int[] delayMillisByPost;
  private final List<Integer> preferredPosts;

  /** Computes the floors at the post of one link class that has the highest delay. */
  PropagationFloor(History history, boolean radio) {
    HistoryHeader.Run run = history.run();
    delayMillisByPost =
        run.lab().posts().stream()
            .map(LabPost::link)
            .mapToInt(link -> link == null ? 0 : link.delayMillis())
            .toArray();
    preferredPosts =
        IntStream.range(0, delayMillisByPost.length)
            .boxed()
            .sorted(
                Comparator.comparing(run::hasRadioLink)
                    .thenComparing(postIndex -> delayMillisByPost[postIndex]))
            .toList();
    preferredPosts.stream()
        .filter(postIndex -> run.hasRadioLink(postIndex) == radio)
        .reduce((first, second) -> second)
        .ifPresent(viewerIndex -> addReports(history, viewerIndex, radio));
  }

  Histogram getSubmitToSaved(WritePath path) {
    return submitToSavedByPath.computeIfAbsent(path, unused -> new Histogram(3));
  }

  private void addReports(History history, int viewerIndex, boolean isRelayed) {
    List<String> postNames = history.run().lab().getPostNames();
    for (TrackHistory track : history.tracks()) {
      int homeIndex = postNames.indexOf(history.run().shardHomes().get(track.shard()));
      int ownerIndex = homeIndex < 0 ? preferredPosts.get(0) : homeIndex;
      int standbyIndex = selectOtherPost(ownerIndex);
      int sourceIndex = isRelayed ? selectOtherPost(standbyIndex) : standbyIndex;
      int shownMillis =
          getHopMillis(standbyIndex, sourceIndex) + getHopMillis(sourceIndex, viewerIndex);
      for (Submission report : track.submissions()) {
        savedToShown.recordValue(shownMillis);
        long savedMillis =
            (long) getHopMillis(report.postIndex(), ownerIndex)
                + getHopMillis(ownerIndex, standbyIndex);
        getSubmitToSaved(WritePath.classify(history.run(), report.postIndex(), ownerIndex))
            .recordValue(savedMillis);
        submitToShown.recordValue(savedMillis + shownMillis);
      }
    }
  }

  private int selectOtherPost(int postIndex) {
    return preferredPosts.get(preferredPosts.get(0) == postIndex ? 1 : 0);
  }

  private int getHopMillis(int fromIndex, int toIndex) {
    return fromIndex == toIndex ? 0 : delayMillisByPost[fromIndex] + delayMillisByPost[toIndex];
  }
}
