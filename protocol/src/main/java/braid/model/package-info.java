/**
 * The words that clients and nodes share: tables, changes, stamps, feeds, layouts, pages, cursors and errors. Values
 * and pure functions only.
 *
 * <p>May use: wire.
 */
@NullMarked
package braid.model;

import org.jspecify.annotations.NullMarked;
