package org.trackpicture.core.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks an integer of a {@link RecordCodec} record that can be negative. It gets the zigzag
 * encoding. Without the mark, a negative {@code int} is malformed and a negative {@code long} takes
 * 10 bytes.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE_USE)
public @interface Signed {}
