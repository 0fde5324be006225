/** Plans and executes SELECT. */
@NullMarked
package io.rangeview.query.read;

import org.jspecify.annotations.NullMarked;
