package org.trackpicture.core.track;

import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;

/** When a sensor last supported each value of a track. A time of 0 means that none is stored. */
public record Support(
    long domainMillis, long affiliationMillis, long labelMillis, long cotTypeMillis) {
  public static final Support NONE = new Support(0, 0, 0, 0);

  public void writeTo(ByteWriter writer) {
    writer
        .writeSigned(domainMillis)
        .writeSigned(affiliationMillis)
        .writeSigned(labelMillis)
        .writeSigned(cotTypeMillis);
  }

  public static Support readFrom(ByteReader reader) {
    return new Support(
        reader.readSigned(), reader.readSigned(), reader.readSigned(), reader.readSigned());
  }
}
