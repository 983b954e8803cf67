package org.trackpicture.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.trackpicture.server.config.ClusterInitializer;
import org.trackpicture.server.config.ClusterSpec;
import org.trackpicture.server.config.PostSpec;
import org.trackpicture.server.config.RosterFile;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = "Create a cluster: keys, certificates, tokens and one bundle per post.",
    footer = {
      "%nExamples:",
      "  trackpicture init --dir brigade --roster roster.toml",
      "  trackpicture init --dir trial --post kestrel --post osprey --post merlin"
    })
final class InitCommand implements Callable<Integer> {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "DIR",
      description = "The output directory.")
  private Path directory;

  @ArgGroup(multiplicity = "1")
  private Source source;

  /** The roster comes from a file or from options. */
  static final class Source {
    @Option(
        names = "--roster",
        paramLabel = "FILE",
        description = "A TOML roster; see docs/configuration.md.")
    @Nullable Path rosterFile;

    @Option(
        names = "--post",
        paramLabel = "NAME[=HOST]",
        description =
            "A post with default settings. HOST defaults to 127.0.0.1. Repeat for each post.")
    List<String> posts = new ArrayList<>();
  }

  @Override
  public Integer call() throws IOException {
    ClusterSpec spec =
        source.rosterFile != null
            ? RosterFile.loadFile(source.rosterFile)
            : RosterFile.parseOptions(
                Map.of("post", source.posts.stream().map(InitCommand::parsePost).toList()));
    ClusterInitializer.initializeCluster(spec, directory);
    System.out.println("Copy each bundle to its machine, and start its post:");
    for (PostSpec post : spec.posts()) {
      System.out.printf(
          "  trackpicture post --config %s   # %s%n",
          directory.resolve(Path.of("posts", post.name(), "post.toml")), post.getUrl(spec.tls()));
    }
    System.out.println("Then, once: trackpicture admin bootstrap --cluster " + directory);
    System.out.println(
        "Tokens for each role are in "
            + directory.resolve("clients")
            + ". Keep "
            + directory.resolve("authority")
            + " secret, and back it up.");
    spec.posts().stream()
        .filter(post -> !post.voter())
        .forEach(post -> System.out.println(post.name() + " does not vote."));
    if (spec.posts().stream().filter(PostSpec::voter).count() < 3) {
      System.out.println(
          "Warning: with fewer than 3 voters, the loss of one voter prevents every takeover.");
    }
    return 0;
  }

  private static Map<String, String> parsePost(String option) {
    String[] parts = option.split("=", 2);
    return Map.of("name", parts[0], "host", parts.length == 2 ? parts[1] : "127.0.0.1");
  }
}
