/** Import and export of a table's rows through the Java driver: file formats, parallel requests and checkpoints. */
@NullMarked
package io.rangeview.cli.transfer;

import org.jspecify.annotations.NullMarked;
