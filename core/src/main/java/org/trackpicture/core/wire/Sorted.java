package org.trackpicture.core.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks an {@code int @Sorted []} of a {@link RecordCodec} record that is non-descending and
 * non-negative. It gets the encoding of {@link SortedNumbers}.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.TYPE_USE)
public @interface Sorted {}
