/** Connections from a command to a running cluster, over the admin API and CQL. */
@NullMarked
package io.rangeview.cli.client;

import org.jspecify.annotations.NullMarked;
