/** Role statements, and the authorization of every statement. */
@NullMarked
package io.rangeview.query.role;

import org.jspecify.annotations.NullMarked;
