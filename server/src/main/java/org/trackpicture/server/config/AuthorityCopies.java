package org.trackpicture.server.config;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * Keeps copies of a cluster directory's public files in {@code authority/public/}, so that a backup
 * of {@code authority/} alone restores everything that the administrator's commands read.
 */
final class AuthorityCopies {
  private static final Path COPY_DIRECTORY = Path.of(Authority.DIRECTORY_NAME, "public");

  private AuthorityCopies() {}

  /** A read-only {@code authority/}, such as a mounted backup, stays as it is. */
  static void saveCopies(Path clusterDirectory) throws IOException {
    if (!Files.isWritable(clusterDirectory.resolve(Authority.DIRECTORY_NAME))) {
      return;
    }
    for (Path name : listPublicFiles(clusterDirectory)) {
      Path copy = clusterDirectory.resolve(COPY_DIRECTORY).resolve(name);
      if (!Files.exists(copy) || Files.mismatch(clusterDirectory.resolve(name), copy) >= 0) {
        copyFile(clusterDirectory.resolve(name), copy);
      }
    }
  }

  static void restoreMissingFiles(Path clusterDirectory) throws IOException {
    Path copyDirectory = clusterDirectory.resolve(COPY_DIRECTORY);
    for (Path name : listPublicFiles(copyDirectory)) {
      if (!Files.exists(clusterDirectory.resolve(name))) {
        if (name.equals(Path.of(ClusterFile.FILE_NAME))) {
          Files.write(clusterDirectory.resolve(Authority.RESTORE_MARKER_FILE_NAME), new byte[0]);
        }
        copyFile(copyDirectory.resolve(name), clusterDirectory.resolve(name));
      }
    }
  }

  /** Returns paths relative to {@code root}. A post's certificate records its host names. */
  private static List<Path> listPublicFiles(Path root) throws IOException {
    List<Path> files =
        new ArrayList<>(
            List.of(root.resolve(Authority.CA_FILE_NAME), root.resolve(ClusterFile.FILE_NAME)));
    if (Files.isDirectory(root.resolve("posts"))) {
      try (DirectoryStream<Path> bundles = Files.newDirectoryStream(root.resolve("posts"))) {
        bundles.forEach(bundle -> files.add(bundle.resolve("post.pem")));
      }
    }
    return files.stream().filter(Files::exists).map(root::relativize).toList();
  }

  private static void copyFile(Path source, Path target) throws IOException {
    SecretFiles.createDirectory(Objects.requireNonNull(target.toAbsolutePath().getParent()));
    Files.copy(source, target, StandardCopyOption.REPLACE_EXISTING);
  }
}
