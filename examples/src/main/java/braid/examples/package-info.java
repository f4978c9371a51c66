/** Programs to copy from. They use only the client library. */
@NullMarked
package braid.examples;

import org.jspecify.annotations.NullMarked;
