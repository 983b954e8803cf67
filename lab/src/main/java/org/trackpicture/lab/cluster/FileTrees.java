package org.trackpicture.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** Recursive file operations. Symbolic links are not followed. */
public final class FileTrees {
  private FileTrees() {}

  /** Does nothing if {@code root} does not exist. */
  public static void deleteTree(Path root) throws IOException {
    List<Path> paths = new ArrayList<>(listFiles(root));
    Collections.reverse(paths);
    for (Path path : paths) {
      Files.deleteIfExists(path);
    }
  }

  /** Makes {@code target} a copy of {@code source}. */
  static void replaceTree(Path source, Path target) throws IOException {
    deleteTree(target);
    for (Path path : listFiles(source)) {
      Files.copy(path, target.resolve(source.relativize(path)), StandardCopyOption.COPY_ATTRIBUTES);
    }
  }

  /** Returns {@code root} and all below it, parents first. */
  static List<Path> listFiles(Path root) throws IOException {
    if (!Files.exists(root)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.toList();
    }
  }
}
