package org.trackpicture.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.server.config.ClusterFile;

/**
 * A checksummed copy of a learned roster, stored apart from the protocol's state. Without it, a
 * post that loses that state would forget its peers' keys and every revocation since its
 * installation.
 *
 * @param addresses the last known {@code host:port} of each post, by post id
 */
public record RosterCopy(String clusterId, Roster roster, List<String> addresses) {
  private static final Logger LOGGER = LoggerFactory.getLogger(RosterCopy.class);

  /**
   * Returns the newest valid copy of {@code cluster}'s roster in {@code files} that is newer than
   * it.
   */
  public static Optional<RosterCopy> readNewest(List<Path> files, ClusterFile cluster) {
    return files.stream()
        .filter(Files::exists)
        .flatMap(file -> readFile(file).stream())
        .filter(copy -> copy.clusterId.equals(cluster.clusterId()))
        .filter(copy -> copy.roster.supersedes(cluster.roster()))
        .max(Comparator.comparingInt(copy -> copy.roster.version()));
  }

  public byte[] encodeFile() {
    ByteWriter writer = new ByteWriter().writeString(clusterId);
    roster.writeTo(writer);
    writer.writeList(addresses, (address, output) -> output.writeString(address));
    return FrameFormat.encodeFrame(0, 0, List.of(writer.toByteArray())).array();
  }

  static boolean hasHistory(Path file) {
    return readFile(file).filter(copy -> !copy.roster.history().isNone()).isPresent();
  }

  private static Optional<RosterCopy> readFile(Path file) {
    try {
      FrameFormat.Contents contents = FrameFormat.readFile(file, 0);
      List<byte[]> records = contents.records();
      if (records.isEmpty()) {
        if (contents.torn()) {
          throw new CorruptStateException("its checksum is wrong");
        }
        // A preallocated copy has only zeros until the post learns a roster.
        return Optional.empty();
      }
      ByteReader reader = new ByteReader(records.get(0));
      return Optional.of(
          new RosterCopy(
              reader.readString(),
              Roster.readFrom(reader),
              reader.readList(ByteReader::readString)));
    } catch (IOException | CorruptStateException | MalformedDataException exception) {
      LOGGER.warn("ignoring the unreadable roster copy {}: {}", file, exception.getMessage());
      return Optional.empty();
    }
  }
}
