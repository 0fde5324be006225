/** What every planned statement has in common. */
@NullMarked
package io.rangeview.query.plan;

import org.jspecify.annotations.NullMarked;
