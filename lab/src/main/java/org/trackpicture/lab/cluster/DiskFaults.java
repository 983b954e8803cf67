package org.trackpicture.lab.cluster;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.Optional;

/** Damages or replaces the data directory of one post. */
record DiskFaults(PostProcess post) {
  private static final int TORN_BYTE_COUNT = 37;

  /** The post is paused during the copy, so the copy is a state that a crash could leave. */
  void copyDisk() throws IOException {
    boolean running = post.findRunningProcess().isPresent();
    if (running) {
      post.sendSignal("STOP");
    }
    try {
      FileTrees.replaceTree(post.getDataDirectory(), getCopyDirectory());
    } finally {
      if (running) {
        post.sendSignal("CONT");
      }
    }
  }

  void requireCopy() {
    if (!Files.exists(getCopyDirectory())) {
      throw new LabException(
          "post " + post.name() + " has no old disk; run 'copy-disk " + post.name() + "' first");
    }
  }

  /** Applies the disk change of a restart {@code action} to the stopped post. */
  void prepareRestart(Fault.Action action) throws IOException {
    switch (action) {
      case WIPE_RESTART -> FileTrees.deleteTree(post.getDataDirectory());
      case OLD_DISK_RESTART -> FileTrees.replaceTree(getCopyDirectory(), post.getDataDirectory());
      case TORN_LOG_RESTART -> overwriteNewestFile("log", true);
      case CORRUPT_CHECKPOINT_RESTART -> overwriteNewestFile("checkpoint", false);
      default -> {}
    }
  }

  /** Overwrites bytes at the end of the file's contents, or in their middle. */
  private void overwriteNewestFile(String nameFragment, boolean atEnd) throws IOException {
    Optional<Path> file =
        FileTrees.listFiles(post.getDataDirectory()).stream()
            .filter(Files::isRegularFile)
            .filter(
                path ->
                    path.getFileName().toString().contains(nameFragment)
                        && !path.getFileName().toString().contains("audit"))
            .max(Comparator.comparingLong(path -> path.toFile().lastModified()));
    if (file.isEmpty()) {
      return;
    }
    byte[] contents = Files.readAllBytes(file.get());
    int usedLength = contents.length;
    while (usedLength > 0 && contents[usedLength - 1] == 0) {
      usedLength--;
    }
    int endOffset = atEnd ? usedLength : usedLength / 2;
    for (int offset = Math.max(0, endOffset - TORN_BYTE_COUNT); offset < endOffset; offset++) {
      contents[offset] = (byte) ~contents[offset];
    }
    Files.write(file.get(), contents);
  }

  private Path getCopyDirectory() {
    return post.directory().resolve("data-copy");
  }
}
