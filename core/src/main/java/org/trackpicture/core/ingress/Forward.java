package org.trackpicture.core.ingress;

import org.trackpicture.core.ownership.ShardRequests;

/**
 * Requests of one shard, on their way to its owner.
 *
 * @param baseMillis a wall time that the answer's times are relative to
 * @param proxyTimeoutMillis if positive, the receiver is a relay that routes the requests itself
 *     and answers within this time
 */
record Forward(long batchId, long baseMillis, long proxyTimeoutMillis, ShardRequests requests) {}
