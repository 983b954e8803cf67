package org.trackpicture.lab.simulator;

import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Grant;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.track.Observation;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.TrackState;

/**
 * After a forced roster has succeeded, no fenced post becomes a member or gets a role in its era,
 * and no survivor shows a report that a fenced post has received since then.
 */
final class FencedPostsHaveNoEffect implements Invariant {
  private final Roster forcedRoster;
  private final Set<Observation> fencedObservations = new HashSet<>();

  FencedPostsHaveNoEffect(Roster forcedRoster) {
    this.forcedRoster = forcedRoster;
  }

  @Override
  public void onRoster(Roster roster) {
    if (roster.version() > forcedRoster.version()
        && roster.posts().stream().anyMatch(post -> !post.retired() && isFenced(post.id())))
      throw createViolation(roster + " has a fenced member");
  }

  @Override
  public void onGrant(Grant grant) {
    if (Eras.getEra(grant.epoch()) >= Eras.getEra(forcedRoster.version())
        && !grant.isFence()
        && grant.getMemberIds().stream().anyMatch(this::isFenced))
      throw createViolation(grant + " names a fenced post");
  }

  @Override
  public void onSubmitted(Submission submission) {
    if (isFenced(submission.ingress.machine.postId)
        && submission.request instanceof Request.Report report
        && !Workload.isRepeatable(report)) fencedObservations.add(report.observation());
  }

  @Override
  public void onShown(SimulatedProcess process, @Nullable TrackState previous, TrackState track) {
    if (!isFenced(process.machine.postId) && fencedObservations.contains(track.observation()))
      throw createViolation(process + " shows " + track + ", which a fenced post received");
  }

  private boolean isFenced(int postId) {
    return postId < forcedRoster.posts().size() && !forcedRoster.isMember(postId);
  }
}
