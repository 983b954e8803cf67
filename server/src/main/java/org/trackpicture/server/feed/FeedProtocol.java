package org.trackpicture.server.feed;

import io.netty.channel.ChannelHandler;
import io.netty.handler.codec.LengthFieldBasedFrameDecoder;
import org.trackpicture.server.report.LineReader;
import org.trackpicture.server.report.TimeParser;

/** A sensor protocol. The lower-case names are public. */
public enum FeedProtocol {
  COT,
  SBS,
  AIS,
  ASTERIX;

  /** ATAK's own receive buffer has this size. */
  static final int MAX_COT_EVENT_BYTES = 65_536;

  /**
   * Creates the decoder of a text protocol.
   *
   * @param timeParser reads the times that a logger puts before AIS sentences. Its default zone is
   *     that of SBS times; if it has none, they are in UTC or this machine's zone, whichever is
   *     nearer to the time of receipt
   * @param clusterId marks this cluster's own CoT output
   */
  public FeedDecoder createDecoder(TimeParser timeParser, String clusterId) {
    return switch (this) {
      case COT -> new CotDecoder(clusterId);
      case SBS -> new SbsDecoder(timeParser.defaultZone());
      case AIS -> new AisDecoder(timeParser);
      case ASTERIX ->
          throw new IllegalStateException("ASTERIX is binary, and needs an AsterixDecoder");
    };
  }

  /** Creates a handler that splits a byte stream into messages of bounded length. */
  public ChannelHandler createFramer() {
    return switch (this) {
      case COT -> new CotFramer();
      case SBS, AIS -> new LineFramer(LineReader.MAX_LINE_BYTES);
      // The length follows the category, and includes both.
      case ASTERIX ->
          new LengthFieldBasedFrameDecoder(
              Character.MAX_VALUE, 1, 2, -AsterixRecord.BLOCK_HEADER_BYTES, 0);
    };
  }
}
