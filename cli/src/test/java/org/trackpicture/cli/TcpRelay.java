package org.trackpicture.cli;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Forwards loopback connections to one post, or closes them while it is disabled. */
final class TcpRelay implements AutoCloseable {
  private final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
  private final ExecutorService threads = Executors.newCachedThreadPool();
  private final List<Socket> sockets = new ArrayList<>();
  private final URI target;
  private boolean isEnabled = true;

  TcpRelay(URI target) throws IOException {
    this.target = target;
    var unused =
        threads.submit(
            () -> {
              while (true) {
                forwardConnection(listener.accept());
              }
            });
  }

  URI getUrl() {
    return URI.create("https://127.0.0.1:" + listener.getLocalPort());
  }

  synchronized void setEnabled(boolean newIsEnabled) throws IOException {
    isEnabled = newIsEnabled;
    if (!isEnabled) {
      for (Socket socket : sockets) {
        socket.close();
      }
      sockets.clear();
    }
  }

  @Override
  public void close() throws IOException {
    setEnabled(false);
    listener.close();
    threads.shutdownNow();
  }

  private synchronized void forwardConnection(Socket client) throws IOException {
    if (!isEnabled) {
      client.close();
      return;
    }
    Socket post = new Socket(target.getHost(), target.getPort());
    sockets.addAll(List.of(client, post));
    copyBytes(client, post);
    copyBytes(post, client);
  }

  private void copyBytes(Socket source, Socket destination) {
    var unused =
        threads.submit(
            () -> {
              try (source;
                  destination) {
                return source.getInputStream().transferTo(destination.getOutputStream());
              }
            });
  }
}
