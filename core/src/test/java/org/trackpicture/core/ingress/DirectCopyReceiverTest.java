package org.trackpicture.core.ingress;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.trackpicture.core.cluster.ScriptedPost;
import org.trackpicture.core.ownership.ScriptedShard;
import org.trackpicture.core.ownership.ShardRequests;
import org.trackpicture.core.track.Domain;
import org.trackpicture.core.track.Request;
import org.trackpicture.core.track.Result;

class DirectCopyReceiverTest {
  @Test
  void retryIsSavedIfTheRelayedCopyOvertookTheDirectOne() {
    ScriptedShard shard = new ScriptedShard(true);
    ScriptedPost post = shard.owner.post;
    DirectCopyReceiver receiver =
        new DirectCopyReceiver(
            post.clock, post.settings, post.messenger, post.membership, shard.owner.ownership);
    receiver.registerHandler();
    List<Request> reports =
        List.of(new Request.Report("a", shard.owner.createObservation(), Domain.AIR, null, null));
    ShardRequests relayed = new ShardRequests(0, reports, 7, true);
    shard.owner.ownership.submitRequests(relayed, unused -> {});
    Forward forward = new Forward(1, 0, 0, new ShardRequests(0, reports, 7, false));
    post.receiveMessage(
        shard.standby.id,
        new DirectCopy(shard.standby.post.localPost.getIncarnation().number(), 1, forward));
    shard.runForMillis(500);

    List<Result> results = new ArrayList<>();
    assertThat(receiver.tryAnswerRequests(relayed, results::addAll)).isTrue();

    assertThat(results).singleElement().isInstanceOf(Result.Saved.class);
  }
}
