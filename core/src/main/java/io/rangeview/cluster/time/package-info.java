/** The agreement of the nodes on the cluster time. */
@NullMarked
package io.rangeview.cluster.time;

import org.jspecify.annotations.NullMarked;
