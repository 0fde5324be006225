/** The cluster's replicated metadata (nodes, range map, schema, jobs and roles) and the commands that change it. */
@NullMarked
package io.rangeview.cluster;

import org.jspecify.annotations.NullMarked;
