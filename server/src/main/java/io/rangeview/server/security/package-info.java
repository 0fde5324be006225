/** The cluster's certificate authority and the credentials derived from it. */
@NullMarked
package io.rangeview.server.security;

import org.jspecify.annotations.NullMarked;
