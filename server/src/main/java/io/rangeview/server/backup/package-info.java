/** The directories and object stores that hold backups. */
@NullMarked
package io.rangeview.server.backup;

import org.jspecify.annotations.NullMarked;
