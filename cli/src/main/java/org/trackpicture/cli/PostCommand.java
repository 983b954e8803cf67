package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.trackpicture.server.access.CertificateValidity;
import org.trackpicture.server.config.ConfigException;
import org.trackpicture.server.config.TransportKeys;
import org.trackpicture.server.runtime.PostConfig;
import org.trackpicture.server.runtime.PostMain;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "post",
    description = "Run one post. SIGTERM or Ctrl-C hands off its roles and stops it.")
final class PostCommand implements Callable<Integer> {
  @Option(
      names = "--config",
      required = true,
      paramLabel = "FILE",
      description = "The post.toml of a bundle that init wrote.")
  private Path configFile;

  @Option(
      names = "--check",
      description = "Validate the configuration and the certificates, and exit.")
  private boolean checkOnly;

  @Override
  public Integer call() throws IOException {
    if (checkOnly) {
      checkConfiguration();
    } else {
      PostMain.runPost(configFile);
    }
    return 0;
  }

  private void checkConfiguration() throws IOException {
    PostConfig config = PostConfig.loadFile(configFile);
    Instant now = Instant.now();
    for (CertificateValidity validity : config.tlsFiles().readValidities()) {
      Optional<String> problem =
          validity.findProblem(now).map(text -> "the certificate " + validity.file() + " " + text);
      if (!validity.isValidAt(now)) {
        throw new ConfigException(problem.orElseThrow());
      }
      problem.ifPresent(text -> System.err.println("Warning: " + text));
    }
    config.tlsFiles().checkKeyPair();
    if (!TransportKeys.fromPrivateKey(Files.readString(config.transportKeyFile()).strip())
        .publicKey()
        .equals(config.cluster().roster().getPost(config.postId()).publicKey())) {
      throw new ConfigException(
          config.transportKeyFile() + " is not the key of post " + config.getName());
    }
    config.tlsFiles().checkCommonName(config.getName());
    System.out.println(configFile + " is valid for post " + config.getName());
  }
}
