/** The server side of the HTTP admin API. */
@NullMarked
package io.rangeview.admin.service;

import org.jspecify.annotations.NullMarked;
