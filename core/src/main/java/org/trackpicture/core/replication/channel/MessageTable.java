package org.trackpicture.core.replication.channel;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.trackpicture.core.track.ShardMap;
import org.trackpicture.core.wire.ByteReader;
import org.trackpicture.core.wire.ByteWriter;
import org.trackpicture.core.wire.MalformedDataException;
import org.trackpicture.core.wire.RecordCodec;

/** Encodes each record of a family of picture messages as its type and its tagged fields. */
public final class MessageTable<T extends PictureMessage> {
  private final Map<Integer, Class<? extends T>> classesByType = new HashMap<>();
  private final Map<Class<?>, Integer> typesByClass = new HashMap<>();

  public MessageTable<T> add(int type, Class<? extends T> messageClass) {
    classesByType.put(type, messageClass);
    typesByClass.put(messageClass, type);
    return this;
  }

  public boolean containsType(int type) {
    return classesByType.containsKey(type);
  }

  public int getType(Class<?> messageClass) {
    return Objects.requireNonNull(typesByClass.get(messageClass));
  }

  public byte[] encodeMessage(T message) {
    return new ByteWriter()
        .writeByte(getType(message.getClass()))
        .writeRemainingBytes(RecordCodec.encode((Record) message))
        .toByteArray();
  }

  /** Reads the rest of a message of {@code type}, and checks the shards that it names. */
  public T readMessage(int type, ByteReader reader, int shardCount) {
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
