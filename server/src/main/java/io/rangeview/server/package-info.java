/** The node process: assembly, shutdown and recovery from an untrusted disk. */
@NullMarked
package io.rangeview.server;

import org.jspecify.annotations.NullMarked;
