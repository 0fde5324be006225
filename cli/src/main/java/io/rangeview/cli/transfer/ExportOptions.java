package io.rangeview.cli.transfer;

import io.rangeview.cli.command.TablePart;
import java.util.List;

/**
 * What to export, and how.
 *
 * @param columnNames empty for all columns
 * @param refusesTtl whether a value that has a TTL stops the export
 * @param isForSpreadsheet whether a CSV file gets a byte order mark and {@link TextFormulas}
 * @param scansView whether a view is read itself even if its rows can move between partitions
 */
public record ExportOptions(
        FileFormat format,
        List<String> columnNames,
        TablePart part,
        boolean refusesTtl,
        boolean isForSpreadsheet,
        boolean scansView) {}
