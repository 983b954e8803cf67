package org.trackpicture.lab.scenario;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.trackpicture.core.track.Precision;
import org.trackpicture.lab.cluster.Fault;
import org.trackpicture.lab.cluster.LabException;
import org.trackpicture.lab.cluster.LabPost;
import org.trackpicture.lab.cluster.LabSpec;
import org.trackpicture.lab.cluster.LinkProfile;
import org.trackpicture.lab.load.LoadMix;
import org.trackpicture.lab.load.LoadPost;
import org.trackpicture.lab.load.LoadSettings;
import org.trackpicture.lab.load.SensorField;
import org.trackpicture.server.config.ClusterFile;
import org.trackpicture.server.config.ClusterSpec;
import org.trackpicture.server.config.TomlTable;

/** Reads and validates one scenario file. */
final class ScenarioReader {
  private static final int FORMAT_VERSION = 1;
  static final int MAX_SECONDS = 86_400;
  private static final int MAX_CONSOLE_COUNT = 10_000;

  private final String name;
  private final TomlTable root;
  private final long seed;
  private final RandomGenerator random;
  private final List<LabPost> posts = new ArrayList<>();
  private final List<LoadPost> loadPosts = new ArrayList<>();

  ScenarioReader(Path file, @Nullable Long seedOverride) {
    name = file.getFileName().toString().replaceFirst("\\.toml$", "");
    root = TomlTable.loadFile(file);
    seed =
        Objects.requireNonNullElse(
            seedOverride, (long) root.getInt("seed", 0, Integer.MAX_VALUE, 1));
    random = new SplittableRandom(seed);
  }

  Scenario readScenario() {
    root.getInt("format_version", FORMAT_VERSION, FORMAT_VERSION, FORMAT_VERSION);
    root.getTables("posts").forEach(this::readPosts);
    LabSpec lab = readLabSpec();
    long durationMillis = 1000L * root.getInt("duration_s", 1, MAX_SECONDS, 60);
    Scenario scenario =
        new Scenario(
            name,
            lab,
            root.getDouble("cores_per_post", 0.01, 1000, Double.POSITIVE_INFINITY),
            readLoad(),
            1000L * root.getInt("warmup_s", 0, MAX_SECONDS, 5),
            durationMillis,
            root.getInt("history_sampling", 1, 1_000_000, 1),
            root.getTables("consoles").stream().map(this::readConsoles).toList(),
            root.getTables("faults").stream()
                .map(new FaultReader(lab, durationMillis, random)::readFaults)
                .flatMap(List::stream)
                .toList(),
            root.getInt("chaos_fault_count", 0, 10_000, 0),
            readTargets(),
            1);
    FederationSettings.readFrom(root);
    root.rejectUnknownKeys();
    return scenario;
  }

  private LabSpec readLabSpec() {
    try {
      return new LabSpec(
          posts,
          root.getBoolean("tls", posts.stream().anyMatch(post -> post.link() != null)),
          root.getEnum("precision", Precision.STANDARD),
          1000L
              * root.getInt(
                  "expiry_s", 10, MAX_SECONDS, (int) (ClusterSpec.DEFAULT_EXPIRY_MILLIS / 1000)),
          ClusterFile.readStandbyCount(root),
          ClusterFile.readAutoMerge(root),
          root.getBoolean("adjustable_clocks", false));
    } catch (LabException exception) {
      throw root.createError("posts", String.valueOf(exception.getMessage()));
    }
  }

  private void readPosts(TomlTable table) {
    List<String> names = table.getStrings("names");
    int count = names.isEmpty() ? table.getInt("count", 1, LabSpec.MAX_POST_COUNT) : names.size();

    for (int index = 0; index < count; index++) {
      String postName = names.isEmpty() ? LabPost.getDefaultName(posts.size()) : names.get(index);
      if (!postName.matches("[a-z][a-z0-9-]{0,31}") || postName.equals(Fault.OTHERS)) {
        throw table.createError(
            "names",
            "expected up to 32 lower-case letters, digits and hyphens, and not '"
                + Fault.OTHERS
                + "'");
      }
      List<String> standbys = new ArrayList<>(table.getStrings("preferred_standbys"));
      // Rotating the list gives the posts of a group different first choices.
      Collections.rotate(standbys, -index);
      standbys.remove(postName);
      LabPost post =
          new LabPost(
              postName,
              table.hasKey("link_kbps") ? drawLink(table, "") : null,
              table.getString("failure_domain", postName),
              standbys,
              table.getBoolean("voter", true),
              table.hasKey("backup_link_kbps") ? drawLink(table, "backup_") : null,
              table.getString("site", ""));
      if (post.link() == null && post.backupLink() != null) {
        throw table.createError("backup_link_kbps", "a backup needs link_kbps too");
      }
      posts.add(post);
      loadPosts.add(
          new LoadPost(
              postName,
              post.hasRadioLink(),
              table.getInt("owned_track_count", 0, Integer.MAX_VALUE, 0),
              table.getBoolean("busy", false)));
    }
  }

  /** Draws each value uniformly, from its key to the same key with the prefix {@code max_}. */
  private LinkProfile drawLink(TomlTable table, String prefix) {
    int kbps = table.getInt(prefix + "link_kbps", LinkProfile.MIN_KBPS, LinkProfile.MAX_KBPS);
    int delayMillis = table.getInt(prefix + "delay_ms", 0, LinkProfile.MAX_DELAY_MILLIS, 0);
    double lossPercent = table.getDouble(prefix + "loss_percent", 0, 100, 0);
    double maxLossPercent =
        table.getDouble("max_" + prefix + "loss_percent", lossPercent, 100, lossPercent);
    return new LinkProfile(
        Draws.drawInteger(
            kbps,
            table.getInt("max_" + prefix + "link_kbps", kbps, LinkProfile.MAX_KBPS, kbps),
            random),
        Draws.drawInteger(
            delayMillis,
            table.getInt(
                "max_" + prefix + "delay_ms",
                delayMillis,
                LinkProfile.MAX_DELAY_MILLIS,
                delayMillis),
            random),
        lossPercent + random.nextDouble() * (maxLossPercent - lossPercent));
  }

  private LoadSettings readLoad() {
    TomlTable table = root.findTable("load");
    try {
      if (table == null) {
        return LoadSettings.create(seed, loadPosts, 2000, 700);
      }
      LoadMix mix = table.getEnum("mix", LoadMix.BRIGADE);
      int trackCount = table.getInt("track_count", 1, LoadSettings.MAX_TRACK_COUNT);
      LoadSettings defaults =
          LoadSettings.create(
              seed,
              loadPosts,
              trackCount,
              mix == LoadMix.MULTI_SENSOR
                  ? SensorField.computeReportsPerSecond(seed, trackCount)
                  : table.getInt("reports_per_second", 1, Integer.MAX_VALUE));
      return new LoadSettings(
          seed,
          loadPosts,
          defaults.trackCount(),
          defaults.reportsPerSecond(),
          table.getDouble(
              "radio_reports_per_second",
              0,
              Integer.MAX_VALUE,
              mix.isField() ? defaults.reportsPerSecond() : defaults.radioReportsPerSecond()),
          table.getDouble("radar_noise_m", 0, 10_000, 0),
          mix,
          mix.isField()
              ? table.getDouble("busiest_post_share", 0, 1, LoadSettings.DEFAULT_BUSIEST_POST_SHARE)
              : 0,
          table.getDouble("renaming_share", 0, 1, 0));
    } catch (IllegalArgumentException exception) {
      throw root.createError("load", String.valueOf(exception.getMessage()));
    }
  }

  private ConsoleGroup readConsoles(TomlTable table) {
    String selector = table.getString("on", "all");
    List<Integer> postIndexes =
        IntStream.range(0, posts.size())
            .filter(index -> isSelected(posts.get(index), selector))
            .boxed()
            .toList();
    if (postIndexes.isEmpty()) {
      throw table.createError(
          "on",
          "matches no post; expected all, satellite, radio, backup, satellite-only or a post's name");
    }
    int count =
        table.hasKey("count")
            ? table.getInt("count", 0, MAX_CONSOLE_COUNT)
            : postIndexes.size() * table.getInt("count_per_post", 0, MAX_CONSOLE_COUNT);
    double minShare = table.getDouble("min_share", 0, 1, 1);
    ConsoleGroup.Behavior behavior = table.getEnum("behavior", ConsoleGroup.Behavior.NORMAL);
    boolean measured = table.getBoolean("measured", false);
    if (measured && behavior != ConsoleGroup.Behavior.NORMAL) {
      throw table.createError("measured", "only a normal console can be measured");
    }
    return new ConsoleGroup(
        count,
        postIndexes,
        behavior,
        minShare,
        table.getDouble("max_share", minShare, 1, minShare),
        table.getBoolean("shared_filter", false),
        table.getBoolean("priority", true),
        measured);
  }

  private static boolean isSelected(LabPost post, String selector) {
    return selector.equals("all")
        || selector.equals(post.name())
        || selector.equals(
            post.backupLink() != null ? "backup" : post.hasRadioLink() ? "radio" : "satellite-only")
        || selector.equals(post.hasRadioLink() ? "radio" : "satellite");
  }

  private Map<String, Double> readTargets() {
    Map<String, Double> targets = new LinkedHashMap<>();
    TomlTable table = root.findTable("targets");
    for (Figure figure : Figure.values()) {
      if (table != null && table.hasKey(figure.getKey())) {
        targets.put(figure.getKey(), table.getDouble(figure.getKey(), 0, Integer.MAX_VALUE, 0));
      }
    }
    return targets;
  }
}
