package org.trackpicture.server.feed;

import org.trackpicture.server.access.AccessControl;
import org.trackpicture.server.fanout.FanOut;
import org.trackpicture.server.metrics.PostMetrics;
import org.trackpicture.server.outbox.RetryQueue;
import org.trackpicture.server.post.PostHandle;

/** The parts of a running post that its feeds use. */
public record FeedServices(
    PostHandle post,
    FanOut fanOut,
    AccessControl accessControl,
    PostMetrics metrics,
    RetryQueue retries) {}
