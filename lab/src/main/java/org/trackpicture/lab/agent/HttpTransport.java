package org.trackpicture.lab.agent;

import io.netty.channel.EventLoopGroup;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Carries the sensors' batches to real posts. {@code submitters} has one entry per post. */
record HttpTransport(
    List<ReportSubmitter> submitters, EventLoopGroup eventLoops, Recorder recorder, RunClock clock)
    implements Sensors.Transport {
  @Override
  public void sendBatch(Sensors.Batch batch) {
    submitters.get(batch.postIndex).submitBatch(new ReportBatch(batch, recorder, clock));
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // The load ends only after its retries.
  public void scheduleTask(int delayMillis, Runnable task) {
    eventLoops.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }
}
