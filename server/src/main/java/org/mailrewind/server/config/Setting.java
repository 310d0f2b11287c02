package org.mailrewind.server.config;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Documents a configuration key. A key without a default is required, unless it is {@code @Nullable}, a list (empty
 * when absent) or a section (every key takes its default when absent).
 */
@Retention(RetentionPolicy.RUNTIME)
@Target(ElementType.RECORD_COMPONENT)
public @interface Setting {
    /** The description in docs/reference/configuration.md. */
    String value();

    String defaultValue() default "";

    /** The smallest value of an integer. Zero also permits a duration of zero. */
    int minimum() default 1;
}
