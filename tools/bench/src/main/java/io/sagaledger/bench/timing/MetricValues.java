package io.sagaledger.bench.timing;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The values of one node's series at one time, or their growth between two times. Names lack the prefix {@code sagaledger_}. */
final class MetricValues {
    private static final Pattern SAMPLE = Pattern.compile("(?m)^(?:sagaledger_)?(\\w+)(?:\\{(.*)})? ([-\\d.E]+)$");
    private static final Pattern LABEL = Pattern.compile("(\\w+)=\"([^\"]*)\"");

    private record Series(String name, Map<String, String> labels) {}

    private final Map<Series, Double> values;

    private MetricValues(Map<Series, Double> values) {
        this.values = values;
    }

    /** Reads the finite samples of a node's response to {@code GET /metrics}. */
    static MetricValues parseText(String text) {
        Map<Series, Double> values = new HashMap<>();
        for (Matcher sample = SAMPLE.matcher(text); sample.find(); ) {
            Map<String, String> labels = new HashMap<>();
            if (sample.group(2) != null) {
                LABEL.matcher(sample.group(2)).results().forEach(label -> labels.put(label.group(1), label.group(2)));
            }
            values.put(new Series(sample.group(1), labels), Double.valueOf(sample.group(3)));
        }
        return new MetricValues(values);
    }

    /** Returns the growth of each series. One that {@code earlier} lacks has started at 0. */
    MetricValues subtractValues(MetricValues earlier) {
        Map<Series, Double> growth = new HashMap<>();
        values.forEach((series, value) -> growth.put(series, value - earlier.values.getOrDefault(series, 0.0)));
        return new MetricValues(growth);
    }

    MetricValues addValues(MetricValues other) {
        Map<Series, Double> sums = new HashMap<>(values);
        other.values.forEach((series, value) -> sums.merge(series, value, Double::sum));
        return new MetricValues(sums);
    }

    /** Returns the series whose {@code label} has {@code labelValue}. */
    MetricValues selectSeries(String label, String labelValue) {
        Map<Series, Double> selected = new HashMap<>(values);
        selected.keySet().removeIf(series -> !labelValue.equals(series.labels().get(label)));
        return new MetricValues(selected);
    }

    double sumValues(String name) {
        return sumByLabel(name, "").getOrDefault("", 0.0);
    }

    /** Returns the sums of the series of {@code name} by their value of {@code label}, which is empty if they lack it. */
    Map<String, Double> sumByLabel(String name, String label) {
        Map<String, Double> sums = new TreeMap<>();
        values.forEach((series, value) -> {
            if (series.name().equals(name)) {
                sums.merge(series.labels().getOrDefault(label, ""), value, Double::sum);
            }
        });
        return sums;
    }
}
