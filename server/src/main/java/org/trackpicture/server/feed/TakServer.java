package org.trackpicture.server.feed;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.post.PostStatus;
import org.trackpicture.core.track.TrackFilter;
import org.trackpicture.server.access.ConnectionUsage;
import org.trackpicture.server.access.Credential;
import org.trackpicture.server.access.Permission;
import org.trackpicture.server.config.ServerTls;
import org.trackpicture.server.config.TlsFiles;
import org.trackpicture.server.fanout.StreamSink;
import org.trackpicture.server.fanout.Subscription;
import org.trackpicture.server.fanout.SubscriptionRequest;

/** Serves TAK clients over TLS. A client's certificate names it and carries its role. */
@SuppressWarnings("FutureReturnValueIgnored")
final class TakServer {
  static final String FEED_NAME = "tak";
  private static final long RECOVERY_POLL_MILLIS = 250;
  private static final long CATCH_UP_TIMEOUT_MILLIS = 15_000;

  /** A post that started while cut off has no picture yet, but its clients need its local layer. */
  private static final long RECOVERY_TIMEOUT_MILLIS = 10_000;

  /** The time in which a device that reconnects reports its own position. */
  private static final long AUTHOR_TIMEOUT_MILLIS = 5_000;

  private record ChannelSink(Channel channel) implements StreamSink {
    @Override
    public Future<?> sendData(ByteBuf data) {
      // A client that has missed a write needs the first picture of a new connection.
      return channel.writeAndFlush(data).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
    }

    @Override
    public void finishStream(boolean failed) {
      channel.close();
    }
  }

  private final FeedServices services;
  private final FeedSubmitter submitter;
  private final ServerTls serverTls;
  private final Map<String, TrackFilter> filtersByClient;
  private final SentMarkers sentMarkers;
  private final CotDecoder decoder;
  private final CotEncoder encoder;
  private final TakAuthors authors = new TakAuthors();
  private final ClientMarkers clientMarkers = new ClientMarkers();
  private final Map<String, byte[]> framesByEvent = TakNegotiator.createFrameCache();

  TakServer(
      FeedSettings settings,
      FeedServices services,
      FeedSubmitter submitter,
      SentMarkers sentMarkers)
      throws IOException {
    this.sentMarkers = sentMarkers;
    this.services = services;
    this.submitter = submitter;
    TlsFiles files = settings.tlsFiles();
    serverTls =
        new ServerTls(
            files.certificateFile(),
            files.keyFile(),
            files.caFile(),
            services.post()::getClusterTimeMillis);
    filtersByClient = settings.feeds().filtersByClient();
    decoder = new CotDecoder(settings.cluster().clusterId());
    encoder = new CotEncoder(settings.cluster().clusterId());
  }

  void acceptConnection(SocketChannel channel) {
    SslHandler tls = serverTls.createHandler();
    channel.pipeline().addLast(tls, new UnauthenticatedErrorHandler());
    tls.handshakeFuture()
        .addListener(
            handshake -> {
              Credential credential =
                  handshake.isSuccess() ? authenticateSession(tls.engine().getSession()) : null;
              if (credential == null) {
                submitter.getCounters().countEvent("unauthenticated");
                channel.close();
              } else {
                serveClient(channel, credential);
              }
            });
  }

  /** A resumed session skips the trust manager, and its certificate can have expired since. */
  private @Nullable Credential authenticateSession(SSLSession session)
      throws SSLPeerUnverifiedException {
    X509Certificate certificate = (X509Certificate) session.getPeerCertificates()[0];
    return services.post().getClusterTimeMillis()
            > certificate.getNotAfter().toInstant().toEpochMilli()
        ? null
        : services.accessControl().authenticateCertificate(certificate);
  }

  private void serveClient(SocketChannel channel, Credential credential) {
    ConnectionUsage.recordAuthentication(channel);
    Runnable closeAction = channel::close;
    services.accessControl().registerConnection(credential, closeAction);
    channel
        .closeFuture()
        .addListener(closed -> services.accessControl().unregisterConnection(closeAction));
    TakSession session =
        new TakSession(
            authors,
            new TakAuthors.Client(credential.id(), channel.remoteAddress().getAddress()),
            encoder,
            services.fanOut().getLocalContacts()::findContact,
            new MarkerSweep(
                sentMarkers,
                filtersByClient.containsKey(credential.id())
                    ? credential.id()
                    : SentMarkers.UNFILTERED),
            clientMarkers);
    channel
        .eventLoop()
        .schedule(session::resolveAuthor, AUTHOR_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    channel.pipeline().remove(UnauthenticatedErrorHandler.class);
    channel
        .pipeline()
        .addLast(
            FeedProtocol.COT.createFramer(),
            new TakNegotiator(services.post()::getClusterTimeMillis, framesByEvent),
            new FeedInputHandler(
                services,
                FeedProtocol.COT,
                decoder,
                submitter,
                credential,
                session,
                new BacklogDetector()));
    if (credential.role().allowsPermission(Permission.READ_PICTURE)) {
      long nowMillis = services.post().getMonotonicMillis();
      subscribeWhenCaughtUp(
          channel,
          session,
          filtersByClient.getOrDefault(credential.id(), TrackFilter.ALL),
          nowMillis,
          nowMillis);
    }
  }

  /**
   * A client that connected {@code elapsedMillis} ago can hold any state that another post had
   * then, and CoT cannot tell which. A post that is cut off has nothing to wait for.
   */
  private boolean isCatchingUp(long elapsedMillis) {
    PostStatus status = services.post().getStatus();
    return switch (status.state()) {
      case RECOVERING ->
          status.clusterTimeMillis() - status.stateSinceMillis() < RECOVERY_TIMEOUT_MILLIS;
      case CUT_OFF -> false;
      case CONNECTED ->
          elapsedMillis < CATCH_UP_TIMEOUT_MILLIS && status.picture().lagMillis() > elapsedMillis;
    };
  }

  private void subscribeWhenCaughtUp(
      SocketChannel channel,
      TakSession session,
      TrackFilter filter,
      long connectedMillis,
      long previousPollMillis) {
    if (!channel.isOpen()) {
      return;
    }
    // The status can be as old as the previous poll.
    if (isCatchingUp(previousPollMillis - connectedMillis)) {
      long pollMillis = services.post().getMonotonicMillis();
      channel
          .eventLoop()
          .schedule(
              () -> subscribeWhenCaughtUp(channel, session, filter, connectedMillis, pollMillis),
              RECOVERY_POLL_MILLIS,
              TimeUnit.MILLISECONDS);
      return;
    }
    // An unfiltered client with priority would take away the priority of every filtered one.
    SubscriptionRequest.Mode mode =
        filter.equals(TrackFilter.ALL)
            ? SubscriptionRequest.Mode.STREAM
            : SubscriptionRequest.Mode.PRIORITY_STREAM;
    Subscription subscription =
        services
            .fanOut()
            .openSubscription(
                new SubscriptionRequest(filter, mode, false, true, true),
                session,
                new ChannelSink(channel));
    channel.closeFuture().addListener(closed -> subscription.cancelStream());
    session.setResender(subscription::resendTrack);
    session.setTrackFinder(subscription::findMatchingTrack);
  }

  /** A failed handshake is counted by its listener, and needs no stack trace in the log. */
  private static final class UnauthenticatedErrorHandler extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
