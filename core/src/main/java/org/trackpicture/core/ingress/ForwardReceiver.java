package org.trackpicture.core.ingress;

import java.util.List;
import java.util.function.Consumer;
import org.trackpicture.core.cluster.ClusterSettings;
import org.trackpicture.core.cluster.ClusterVersions;
import org.trackpicture.core.cluster.Membership;
import org.trackpicture.core.host.Clock;
import org.trackpicture.core.messaging.Messenger;
import org.trackpicture.core.ownership.Ownership;
import org.trackpicture.core.ownership.ShardRequests;
import org.trackpicture.core.track.Result;

/**
 * Serves forwarded requests: as their shard's owner, or as the relay of the radio that sent them.
 */
public final class ForwardReceiver {
  private final Clock clock;
  private final Membership membership;
  private final Ownership ownership;
  private final Ingress ingress;
  private final DirectCopyReceiver directCopies;
  private final ForwardSessions sessions;

  public ForwardReceiver(
      Clock clock,
      ClusterSettings settings,
      Messenger messenger,
      Membership membership,
      Ownership ownership,
      Ingress ingress) {
    this.clock = clock;
    this.membership = membership;
    directCopies = new DirectCopyReceiver(clock, settings, messenger, membership, ownership);
    this.ownership = ownership;
    this.ingress = ingress;
    directCopies.registerHandler();
    ingress.setLocalOwner(this::submitToOwner, ownership::getHistoryMillis);
    sessions = new ForwardSessions(clock, messenger);
    sessions.registerHandler(this::onForward);
  }

  private void onForward(int senderId, Forward forward, boolean isUrgent) {
    ShardRequests requests = forward.requests();
    Consumer<ForwardAnswer> answerSender =
        sessions.createAnswerSender(
            senderId, isUrgent && membership.getRoster().clusterVersion() >= ClusterVersions.V8);
    Consumer<List<Result>> onResults =
        results -> {
          long nowMillis = clock.getMonotonicMillis();
          ingress.getTrackLimitMonitor().recordResults(requests.requests(), results, nowMillis);
          long number = membership.getLocalIncarnation().number();
          List<Result> shifted = ForwardAnswer.shiftTimes(results, -forward.baseMillis());
          // A relay's ingress has resolved the doubts itself.
          long historyMillis =
              forward.proxyTimeoutMillis() > 0
                  ? ForwardAnswer.FULL_HISTORY_MILLIS
                  : ownership.getHistoryMillis(requests.shard());
          ForwardAnswer answer =
              ForwardAnswer.create(forward.batchId(), requests, number, shifted, historyMillis);
          answerSender.accept(
              membership.getRoster().clusterVersion() >= ClusterVersions.V8
                  ? answer
                  : answer.resolveDoubts(requests.requests(), Long.MAX_VALUE));
        };
    long timeoutMillis = forward.proxyTimeoutMillis();
    if (timeoutMillis > 0) {
      Batch.Terms terms =
          new Batch.Terms(
              "post " + senderId,
              timeoutMillis,
              isFromRadio(senderId),
              requests.tag(),
              requests.mayBeSequenced());
      ingress.submitRequests(requests.requests(), terms, onResults);
    } else {
      submitToOwner(requests, onResults);
    }
  }

  /** Only the first fast post on the way may pass requests to the relay of their owner. */
  private boolean isFromRadio(int senderId) {
    return membership.isRadio(senderId) && !membership.isRadio(membership.getLocalPostId());
  }

  private void submitToOwner(ShardRequests requests, Consumer<List<Result>> onResults) {
    if (!directCopies.tryAnswerRequests(requests, onResults)) {
      ownership.submitRequests(requests, onResults);
    }
  }
}
