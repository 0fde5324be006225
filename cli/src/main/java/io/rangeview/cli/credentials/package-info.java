/** The commands that create certificates and password hashes. They need no running cluster. */
@NullMarked
package io.rangeview.cli.credentials;

import org.jspecify.annotations.NullMarked;
