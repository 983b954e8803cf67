package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.TooLongFrameException;
import java.net.SocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.trackpicture.core.track.Request;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.access.Role;
import org.trackpicture.server.report.SensorReport;

/** Decodes the frames or datagrams of one channel, and submits what its credential allows. */
@SuppressWarnings("FutureReturnValueIgnored")
final class FeedInputHandler extends SimpleChannelInboundHandler<ByteBuf> implements FeedSink {
  /** The first byte of a message in TAK protocol version 1, which is protobuf. */
  private static final byte TAK_PROTOBUF_MAGIC = (byte) 0xBF;

  private final FeedServices services;
  private final FeedProtocol protocol;
  private final FeedDecoder decoder;
  private final FeedSubmitter submitter;
  private final Credential credential;
  private String source = "";
  private boolean hasPendingPing;

  FeedInputHandler(
      FeedServices services,
      FeedProtocol protocol,
      FeedDecoder decoder,
      FeedSubmitter submitter,
      Credential credential) {
    this.services = services;
    this.protocol = protocol;
    this.decoder = decoder;
    this.submitter = submitter;
    this.credential = credential;
  }

  /** Returns the credential of a configured feed, which has no authentication of its own. */
  static Credential createFeedCredential(String feedName) {
    return new Credential("feed:" + feedName, Role.OPERATOR);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
    decodeInput(frame, context.channel().remoteAddress());
    if (hasPendingPing && context.channel().isWritable()) {
      String pong = CotEncoder.encodePong(services.post().getClusterTimeMillis());
      context.writeAndFlush(ByteBufUtil.writeUtf8(context.alloc(), pong), context.voidPromise());
    }
    hasPendingPing = false;
  }

  /** Decodes one frame or datagram. */
  void decodeInput(ByteBuf bytes, SocketAddress sender) {
    long nowMillis = services.post().getClusterTimeMillis();
    source = String.valueOf(sender);
    String text = bytes.toString(StandardCharsets.UTF_8);
    if (protocol == FeedProtocol.COT
        && bytes.isReadable()
        && bytes.getByte(bytes.readerIndex()) == TAK_PROTOBUF_MAGIC) {
      onEvent("protobuf");
      return;
    }
    for (String part : protocol == FeedProtocol.COT ? List.of(text) : text.lines().toList()) {
      onEvent("received");
      decoder.decodeMessage(part, source, nowMillis, this);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof TooLongFrameException) {
      onInvalid(String.valueOf(cause.getMessage()));
    } else {
      onEvent("connection_error");
      context.close(context.voidPromise());
    }
  }

  @Override
  public void onReport(SensorReport report, boolean isDated) {
    if (isAllowed(Permission.SUBMIT_REPORTS)) {
      submitter.submitReport(report, credential.id());
    }
  }

  @Override
  public void onName(String trackId, String label) {
    submitter.submitRequest(new Request.Naming(trackId, credential.id(), label));
  }

  @Override
  public void onDelete(String trackId, long timeMillis, boolean drops) {
    if (isAllowed(Permission.AMEND_TRACKS)) {
      services
          .accessControl()
          .getAuditLog()
          .appendEntry(credential, source, "drop", trackId, "submitted");
      submitter.submitRequest(new Request.Withdrawal(trackId, timeMillis, true));
    }
  }

  @Override
  public void onInvalid(String detail) {
    submitter.reportInvalid(detail);
  }

  @Override
  public void onEvent(String event) {
    submitter.getCounters().countEvent(event);
  }

  @Override
  public void onPing() {
    onEvent("ping");
    hasPendingPing = true;
  }

  private boolean isAllowed(Permission permission) {
    boolean allowed = credential.role().allowsPermission(permission);
    if (!allowed) {
      onEvent("forbidden");
    }
    return allowed;
  }
}
