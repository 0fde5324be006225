package io.rangeview.cli.benchmark;

import io.rangeview.bench.shape.Shape;
import io.rangeview.bench.shape.ShapeBenchmark;
import io.rangeview.bench.shape.ShapeResult;
import io.rangeview.bench.workload.ConnectionOptions;
import io.rangeview.cli.command.BaseCommand;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "bench-shapes",
        sortOptions = false,
        showDefaultValues = true,
        description = {
            "Time other row sizes, keys, view counts and traffic patterns against any CQL server.",
            "Drops and creates the keyspace " + ShapeBenchmark.KEYSPACE + ". Exits 1 on a wrong answer."
        })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class BenchShapesCommand extends BaseCommand {
    private static final int MAX_SECONDS = 86_400;

    @Mixin
    BenchTargetArguments target;

    @Option(
            names = "--shapes",
            split = ",",
            paramLabel = "NAME",
            description = "The shapes, in this order (default: all).")
    List<String> shapeNames = new ArrayList<>();

    @Option(names = "--seconds", paramLabel = "N", defaultValue = "3", description = "Length of each measurement.")
    int measuredSeconds;

    @Option(
            names = "--warm-up-seconds",
            paramLabel = "N",
            defaultValue = "2",
            description = "Unmeasured traffic before each measurement.")
    int warmUpSeconds;

    @Option(
            names = "--initial-warm-up-seconds",
            paramLabel = "N",
            defaultValue = "25",
            description = "More unmeasured traffic before the first measurement, for a server that has just started.")
    int initialWarmUpSeconds;

    @Override
    public Integer call() throws IOException {
        checkOptionRange("--seconds", measuredSeconds, 1, MAX_SECONDS);
        checkOptionRange("--warm-up-seconds", warmUpSeconds, 0, MAX_SECONDS);
        checkOptionRange("--initial-warm-up-seconds", initialWarmUpSeconds, 0, MAX_SECONDS);
        List<Shape> shapes = shapeNames.isEmpty()
                ? List.of(Shape.values())
                : parseOptions(() -> shapeNames.stream().map(Shape::parseShape).toList());
        try (var benchmark = new ShapeBenchmark(createConnectionOptions(), target.getServerPids())) {
            getOutput().println(ShapeResult.formatHeader());
            Duration warmUpTime = Duration.ofSeconds(warmUpSeconds + initialWarmUpSeconds);
            for (Shape shape : shapes) {
                ShapeResult result = benchmark.measureShape(shape, warmUpTime, Duration.ofSeconds(measuredSeconds));
                getOutput().println(result.formatLine());
                warmUpTime = Duration.ofSeconds(warmUpSeconds);
            }
        }
        return ExitCode.OK;
    }

    private ConnectionOptions createConnectionOptions() throws IOException {
        try {
            return target.createConnectionOptions();
        } catch (IllegalArgumentException exception) {
            throw createUsageError(String.valueOf(exception.getMessage()));
        }
    }
}
