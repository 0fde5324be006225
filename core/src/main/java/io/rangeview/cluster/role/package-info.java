/** Roles, their passwords and their permissions. */
@NullMarked
package io.rangeview.cluster.role;

import org.jspecify.annotations.NullMarked;
