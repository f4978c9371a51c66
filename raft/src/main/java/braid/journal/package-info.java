/**
 * A node's one log of records, in segment files that are written in advance and reused. After any crash or damage it
 * yields what it held at some earlier moment, and after a mere crash that includes all that was synced. Under heavy
 * load it keeps its segments instead, for history to point into. It knows nothing of what the records mean.
 *
 * <p>May use: wire, host, model, link.
 */
@NullMarked
package braid.journal;

import org.jspecify.annotations.NullMarked;
