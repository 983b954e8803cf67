package org.trackpicture.server.config;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.util.Base64;
import org.trackpicture.core.cluster.Eras;
import org.trackpicture.core.cluster.Roster;
import org.trackpicture.core.cluster.RosterPost;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;

/**
 * The authority's statement that version {@code rosterVersion} of the roster has a post with the
 * transport key {@code publicKey}. An added post shows it to posts that missed its addition.
 */
public record KeyCertificate(int rosterVersion, int postId, String publicKey, String signature) {
  /** The file is beside the transport key. Only a post that was added after init has one. */
  public static final String FILE_NAME = "transport.cert";

  public static KeyCertificate issueCertificate(
      PrivateKey authorityKey, String clusterId, int rosterVersion, RosterPost post)
      throws GeneralSecurityException {
    return new KeyCertificate(
        rosterVersion,
        post.id(),
        post.publicKey(),
        Tokens.signText(
            authorityKey, formatClaims(clusterId, rosterVersion, post.id(), post.publicKey())));
  }

  public boolean isSignedBy(PublicKey authorityKey, String clusterId) {
    return Tokens.isValidSignature(
        authorityKey, formatClaims(clusterId, rosterVersion, postId, publicKey), signature);
  }

  /**
   * Returns whether the post was added after {@code roster}. A post of another era can belong to
   * the other side of a forced roster, where this side cannot revoke it.
   */
  public boolean isAddedAfter(Roster roster) {
    return postId >= roster.posts().size()
        && rosterVersion > roster.version()
        && Eras.getEra(rosterVersion) == Eras.getEra(roster.version());
  }

  public byte[] encodeCertificate() {
    return new ByteWriter()
        .writeUnsigned(rosterVersion)
        .writeUnsigned(postId)
        .writeString(publicKey)
        .writeString(signature)
        .toByteArray();
  }

  public static KeyCertificate readFrom(ByteReader reader) {
    return new KeyCertificate(
        reader.readUnsignedInt(),
        reader.readUnsignedInt(),
        reader.readString(),
        reader.readString());
  }

  public static KeyCertificate readFile(Path file) throws IOException {
    try {
      return readFrom(new ByteReader(Base64.getMimeDecoder().decode(Files.readAllBytes(file))));
    } catch (IllegalArgumentException | MalformedDataException exception) {
      throw new IOException(file + " is not a key certificate", exception);
    }
  }

  void writeFile(Path file) throws IOException {
    Files.writeString(file, Base64.getEncoder().encodeToString(encodeCertificate()) + "\n");
  }

  /** The claims of a token, which the same key signs, have no space. */
  private static String formatClaims(
      String clusterId, int rosterVersion, int postId, String publicKey) {
    return "transport key " + clusterId + " " + rosterVersion + " " + postId + " " + publicKey;
  }
}
