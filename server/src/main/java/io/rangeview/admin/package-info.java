/** The requests, responses and client of the HTTP admin API. */
@NullMarked
package io.rangeview.admin;

import org.jspecify.annotations.NullMarked;
