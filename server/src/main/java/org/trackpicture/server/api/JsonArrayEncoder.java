package org.trackpicture.server.api;

import static org.trackpicture.server.fanout.OutputBuffer.encodeText;

import org.trackpicture.server.fanout.EncodingContext;
import org.trackpicture.server.fanout.OutputBuffer;
import org.trackpicture.server.fanout.Step;
import org.trackpicture.server.fanout.StreamEncoder;

/** Encodes one snapshot as a JSON array within a document. Each response needs its own instance. */
final class JsonArrayEncoder implements StreamEncoder {
  private static final byte[] SEPARATOR = encodeText(",\n");

  private final byte[] start;
  private final byte[] end;
  private final TrackJson.Writer elementWriter;
  private boolean started;

  private JsonArrayEncoder(String start, TrackJson.Writer elementWriter, String end) {
    this.start = encodeText(start);
    this.elementWriter = elementWriter;
    this.end = encodeText(end);
  }

  static JsonArrayEncoder createForTracks() {
    return new JsonArrayEncoder("[\n", TrackJson::writeObject, "\n]\n");
  }

  static JsonArrayEncoder createForGeoJson() {
    return new JsonArrayEncoder(
        "{\"type\":\"FeatureCollection\",\"features\":[\n", TrackJson::writeFeature, "\n]}\n");
  }

  @Override
  public void encodeUpdate(Step step, EncodingContext context, OutputBuffer output) {
    elementWriter.writeTrack(step.track(), context, output.putBytes(started ? SEPARATOR : start));
    started = true;
  }

  @Override
  public void encodeSynced(EncodingContext context, OutputBuffer output) {
    if (!started) {
      output.putBytes(start);
    }
    output.putBytes(end);
  }
}
