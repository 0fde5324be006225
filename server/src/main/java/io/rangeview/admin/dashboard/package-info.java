/** The data behind the status page. */
@NullMarked
package io.rangeview.admin.dashboard;

import org.jspecify.annotations.NullMarked;
