/** Large values, stored in append-only files apart from their keys. */
@NullMarked
package io.rangeview.storage.blob;

import org.jspecify.annotations.NullMarked;
