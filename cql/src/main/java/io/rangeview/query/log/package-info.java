/** The log lines about clients: who changed what, who was refused, and which requests were slow. */
@NullMarked
package io.rangeview.query.log;

import org.jspecify.annotations.NullMarked;
