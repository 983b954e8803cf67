package org.trackpicture.core.track;

/**
 * How and when a post received a report or a withdrawal.
 *
 * @param timeMillis cluster time, or 0. Only alerts and withdrawals have one.
 */
public record Receipt(Channel channel, long timeMillis) {
  public static final Receipt NONE = new Receipt(Channel.API, 0);

  /** Ordinals are part of the wire format. */
  public enum Channel {
    API,
    FEED,
    /** A TAK connection or a CoT feed, which can return what a post has sent. */
    COT
  }

  public boolean isFromFeed() {
    return channel != Channel.API;
  }

  /** Returns {@code request} with this receipt, if it is a report or a withdrawal. */
  public Request stampRequest(Request request) {
    if (request instanceof Request.Report report) {
      return report.withReceipt(report.isAlert() ? this : new Receipt(channel, 0));
    }
    return request instanceof Request.Withdrawal withdrawal
        ? withdrawal.withReceipt(this)
        : request;
  }

  /** Returns whether {@code request} is an alert or a withdrawal without a time of receipt. */
  public static boolean isMissing(Request request) {
    return request instanceof Request.Report report
        ? report.receipt().timeMillis() == 0 && report.isAlert()
        : request instanceof Request.Withdrawal withdrawal
            && withdrawal.receipt().timeMillis() == 0;
  }
}
