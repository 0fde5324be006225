/** Runs a seeded fault schedule against node processes under load, and checks the clients' history. */
@NullMarked
package io.rangeview.cli.chaos;

import org.jspecify.annotations.NullMarked;
