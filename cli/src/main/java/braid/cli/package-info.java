/**
 * The {@code braid} command. A command parses its options, calls the client library or the local launcher, and prints;
 * it holds no logic of its own. Nothing depends on this package.
 */
@NullMarked
package braid.cli;

import org.jspecify.annotations.NullMarked;
