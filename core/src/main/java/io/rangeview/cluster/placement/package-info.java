/** Decides where replicas, leaders and metadata voters belong, as functions of the metadata and the nodes' health. */
@NullMarked
package io.rangeview.cluster.placement;

import org.jspecify.annotations.NullMarked;
