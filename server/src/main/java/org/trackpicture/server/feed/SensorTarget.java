package org.trackpicture.server.feed;

/** An ASTERIX target with its sensor and time. Unless it {@code isDated}, that is its receipt. */
record SensorTarget(String sensorName, AsterixTarget target, long timeMillis, boolean isDated) {}
