package org.trackpicture.core.replication.channel;

import java.util.EnumMap;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.core.wire.RecordCodec;

/** Encodes each record of a family of picture messages as its type and its tagged fields. */
public final class MessageTable<T extends PictureMessage> {
  private final Map<PictureMessage.Type, Class<? extends T>> classesByType =
      new EnumMap<>(PictureMessage.Type.class);
  private final Map<Class<?>, PictureMessage.Type> typesByClass = new HashMap<>();

  public MessageTable<T> add(PictureMessage.Type type, Class<? extends T> messageClass) {
    classesByType.put(type, messageClass);
    typesByClass.put(messageClass, type);
    return this;
  }

  public byte[] encodeMessage(T message) {
    return PictureMessage.startMessage(Objects.requireNonNull(typesByClass.get(message.getClass())))
        .writeRemainingBytes(RecordCodec.encode((Record) message))
        .toByteArray();
  }

  /** Reads the rest of a message of {@code type}, and checks the shards that it names. */
  public T readMessage(PictureMessage.Type type, ByteReader reader, int shardCount) {
    Class<? extends T> messageClass = classesByType.get(type);
    if (messageClass == null) {
      throw new MalformedDataException("type " + type + " is not one of " + classesByType.keySet());
    }
    T message =
        messageClass.cast(
            RecordCodec.decode(reader.readRemainingBytes(), messageClass.asSubclass(Record.class)));
    message.shards().forEach(shard -> ShardMap.checkShard(shard, shardCount));
    return message;
  }
}
