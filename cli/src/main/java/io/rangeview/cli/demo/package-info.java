/** The main job from start to finish on a temporary local cluster. */
@NullMarked
package io.rangeview.cli.demo;

import org.jspecify.annotations.NullMarked;
