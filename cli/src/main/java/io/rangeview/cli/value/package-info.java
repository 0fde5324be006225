/** Converts column values between the native protocol's encoding and the text of CSV and JSON files. */
@NullMarked
package io.rangeview.cli.value;

import org.jspecify.annotations.NullMarked;
