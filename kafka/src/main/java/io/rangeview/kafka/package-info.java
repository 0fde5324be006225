/**
 * A Kafka Connect source connector for change streams. See docs/changes.md.
 *
 * <p>A record's key is the primary key, and its value has the fields of the command's output. Tuples and user types
 * become structs. Types that Connect cannot hold exactly, such as {@code decimal}, become strings, as do {@code uuid},
 * {@code date} and {@code time}. A zero-length number or timestamp is null, and a record key with one names its column
 * in the further field {@code rangeview_zero_length}. A {@code truncate} has a null key and goes to one partition. In a
 * topic with several, use the {@code generation}, which is a header of every record and a field of every value: a
 * {@code truncate} removes exactly the rows whose last record has a lower one, even if that arrives later. Compaction
 * does not remove them. A compacted topic refuses it, and so fails the task, if the key converter keeps that null, as
 * {@code StringConverter} does. Use {@code JsonConverter} there.
 *
 * <p>A row keeps its key through schema changes: the key's fields keep their first names, which the connector's offset
 * stores, and a field that is added to a user type is only in keys that have a value for it. The value has the current
 * names. After a reset of the offsets, keys get the current names too. So do they with an offset of 0.4.0, for which
 * the task logs a warning. The plugin of 0.4.0 always uses the current names and removes the first ones from the
 * offset, so a return to it after a rename changes all keys permanently.
 *
 * <p>A record has both rows, so a row of over 500 kB can fail the task with {@code RecordTooLargeException}. Raise
 * {@code producer.override.max.request.size} and the topic's {@code max.message.bytes}, or select fewer
 * {@code rangeview.columns}.
 *
 * <p>With {@code latest}, a table without an offset first commits its start position, with a record in the topic
 * {@code topic.prefix} + {@code start-positions}. The connector restarts its tasks to get that commit within seconds,
 * and delivers nothing before it. To copy a table, export it once {@code GET /connectors/NAME/offsets} lists it.
 *
 * <p>Transformations get that record as a change with the operation {@code start} and null columns, and cannot change
 * its topic. If one drops it, the task fails: exempt the topic with a {@code TopicNameMatches} predicate.
 *
 * <p>With {@code exactly.once.source.support=enabled} on the workers, a {@code read_committed} consumer gets each
 * change once. Otherwise a crash can repeat changes. One task reads a whole table. A refused login fails its task, and
 * so does an expired cursor, until you reset the connector's offsets.
 */
@NullMarked
package io.rangeview.kafka;

import org.jspecify.annotations.NullMarked;
