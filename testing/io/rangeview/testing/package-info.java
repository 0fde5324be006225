/** Test support that is compiled with the tests of every module. */
@NullMarked
package io.rangeview.testing;

import org.jspecify.annotations.NullMarked;
