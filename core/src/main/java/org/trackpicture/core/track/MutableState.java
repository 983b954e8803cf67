package org.trackpicture.core.track;

/** Holds the newest state of one track in fields. Compared by identity. */
public class MutableState extends MutableObservation {
  public final String id;
  private long version;
  private int epoch;
  private int ownerId;
  private Attributes attributes;
  private boolean isDropped;

  public MutableState(TrackState state) {
    id = state.id();
    attributes = state.attributes();
    setFields(state);
  }

  public final long getVersion() {
    return version;
  }

  public final Attributes getAttributes() {
    return attributes;
  }

  public final boolean isDropped() {
    return isDropped;
  }

  /** Returns a new instance. */
  public final TrackState getState() {
    return new TrackState(id, version, epoch, ownerId, getObservation(), attributes, isDropped);
  }

  /** An equal reference is not written, because the collector would have to scan it. */
  @SuppressWarnings("ReferenceEquality")
  public void setState(TrackState state) {
    setFields(state);
    if (attributes != state.attributes()) {
      attributes = state.attributes();
    }
  }

  private void setFields(TrackState state) {
    setObservation(state.observation());
    version = state.version();
    epoch = state.epoch();
    ownerId = state.ownerId();
    isDropped = state.dropped();
  }
}
