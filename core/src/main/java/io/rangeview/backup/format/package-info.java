/** The files of a backup, and the storage that holds them. */
@NullMarked
package io.rangeview.backup.format;

import org.jspecify.annotations.NullMarked;
