/** What coordinators and view replicas exchange for a subscription to a view partition. It needs feature version 8. */
@NullMarked
package io.rangeview.request.subscription;

import org.jspecify.annotations.NullMarked;
