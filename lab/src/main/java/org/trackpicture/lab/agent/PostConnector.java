package org.trackpicture.lab.agent;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.ssl.SslContext;
import java.net.URI;
import java.util.List;
import org.trackpicture.lab.load.LoadReport;

/** Opens HTTP connections to one post. */
record PostConnector(URI url, String token, List<String> sensorTokens, SslContext tlsContext) {
  static final int MAX_MESSAGE_BYTES = 64 << 20;
  private static final int CONNECT_TIMEOUT_MILLIS = 3000;

  Bootstrap createBootstrap(EventLoop eventLoop, ChannelHandler... handlers) {
    boolean tls = "https".equals(url.getScheme());
    int port = url.getPort() >= 0 ? url.getPort() : tls ? 443 : 80;
    return new Bootstrap()
        .group(eventLoop)
        .channel(NioSocketChannel.class)
        .remoteAddress(url.getHost(), port)
        .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .handler(
            new ChannelInitializer<SocketChannel>() {
              @Override
              protected void initChannel(SocketChannel channel) {
                if (tls) {
                  channel
                      .pipeline()
                      .addLast(tlsContext.newHandler(channel.alloc(), url.getHost(), port));
                }
                channel
                    .pipeline()
                    .addLast(new HttpClientCodec(), new HttpObjectAggregator(MAX_MESSAGE_BYTES))
                    .addLast(handlers);
              }
            });
  }

  HttpHeaders createHeaders(int sensorIndex) {
    return new DefaultHttpHeaders()
        .set(
            HttpHeaderNames.AUTHORIZATION,
            "Bearer "
                + (sensorIndex == LoadReport.DEFAULT_SENSOR
                    ? token
                    : sensorTokens.get(sensorIndex)))
        .set(HttpHeaderNames.HOST, url.getAuthority());
  }

  @Override
  public String toString() {
    return url.toString();
  }
}
