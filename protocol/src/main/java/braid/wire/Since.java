package braid.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The cluster version that has added a tagged record, a field, an enum constant, a kind of catalog record, or a method that writes
 * bytes by hand. Nothing may use it until the cluster has that version: a field must stay zero, empty or null, and is then not written.
 * {@link NeededVersion} lets links and logs check that.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT, ElementType.FIELD, ElementType.METHOD})
public @interface Since {
    int value();
}
