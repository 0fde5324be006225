/** Plans and executes INSERT, UPDATE and DELETE. */
@NullMarked
package io.rangeview.query.write;

import org.jspecify.annotations.NullMarked;
