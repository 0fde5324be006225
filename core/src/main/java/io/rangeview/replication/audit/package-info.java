/** The detection of a disk that is older than its node. */
@NullMarked
package io.rangeview.replication.audit;

import org.jspecify.annotations.NullMarked;
