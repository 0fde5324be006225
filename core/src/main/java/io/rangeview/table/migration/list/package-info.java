/** Orders the list edits in entries of format 4. Since then a list stores its own history. */
@NullMarked
package io.rangeview.table.migration.list;

import org.jspecify.annotations.NullMarked;
