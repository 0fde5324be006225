/** Compiles literals, bind markers and function calls into typed terms. */
@NullMarked
package io.rangeview.query.term;

import org.jspecify.annotations.NullMarked;
