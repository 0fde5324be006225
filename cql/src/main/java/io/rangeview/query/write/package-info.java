/** Plans and executes INSERT, UPDATE, DELETE and batches. */
@NullMarked
package io.rangeview.query.write;

import org.jspecify.annotations.NullMarked;
