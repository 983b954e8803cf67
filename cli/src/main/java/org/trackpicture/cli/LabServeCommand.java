package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.trackpicture.lab.run.HistoryServer;
import org.trackpicture.server.config.HostPort;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Offers a history for download. */
@Command(
    name = "serve",
    description =
        "Let 'lab merge' download one history directory over HTTP, read-only and without authentication.")
final class LabServeCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "An agent's history directory.")
  Path directory;

  @Option(
      names = "--address",
      required = true,
      paramLabel = "HOST:PORT",
      description = "Address to listen on.")
  String address;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (HistoryServer server =
        new HistoryServer(directory, HostPort.parse(address).resolveAddress())) {
      System.out.println("Serving " + directory + " on port " + server.getPort() + " until Ctrl-C");
      Thread.currentThread().join();
    }
    return 0;
  }
}
