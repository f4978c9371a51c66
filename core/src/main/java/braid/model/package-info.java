/**
 * The words that clients and nodes share: tables, changes, stamps, feeds, layouts, pages, cursors and errors. Values
 * and pure functions only. Depends on {@code braid.wire}.
 */
@NullMarked
package braid.model;

import org.jspecify.annotations.NullMarked;
