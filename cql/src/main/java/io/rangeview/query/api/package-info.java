/** The requests, results and errors that the query layer exchanges with the native protocol. */
@NullMarked
package io.rangeview.query.api;

import org.jspecify.annotations.NullMarked;
