/**
 * Readiness, metrics, the page's overview and the doctor. It has no timer: it works only when somebody asks, and all
 * who ask share the answers. It only reads, so a wrong figure here can harm nothing else. It may use every other
 * package of the node, and none uses it.
 */
@NullMarked
package braid.monitor;

import org.jspecify.annotations.NullMarked;
