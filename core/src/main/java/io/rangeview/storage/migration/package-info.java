/** Reads the files of earlier store formats. */
@NullMarked
package io.rangeview.storage.migration;

import org.jspecify.annotations.NullMarked;
