/** Plans and executes the statements that change the schema. */
@NullMarked
package io.rangeview.query.ddl;

import org.jspecify.annotations.NullMarked;
