package io.sagaledger.gateway.api;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the routes of a path. */
final class RouteTable {
    /** The decoded segments of a path, and the routes of all methods that match it, in their order. */
    @SuppressWarnings("ArrayRecordComponent") // No instance is compared.
    record Match(String[] segments, List<Route> routes) {}

    private final List<List<Route>> routesBySegmentCount = new ArrayList<>();

    /** The match of each pattern, which serves the paths without parameters. */
    private final Map<String, Match> matchesByPath = new HashMap<>();

    RouteTable(List<Route> routes) {
        for (Route route : routes) {
            while (routesBySegmentCount.size() <= route.patternSegments().length) {
                routesBySegmentCount.add(new ArrayList<>());
            }
            routesBySegmentCount.get(route.patternSegments().length).add(route);
        }
        routes.forEach(
                route -> matchesByPath.computeIfAbsent(String.join("/", route.patternSegments()), this::computeMatch));
    }

    Match matchPath(String rawPath) {
        Match match = matchesByPath.get(rawPath);
        return match != null ? match : computeMatch(rawPath);
    }

    private Match computeMatch(String rawPath) {
        String[] segments = Route.splitPath(rawPath);
        List<Route> routes = new ArrayList<>(2);
        if (segments.length < routesBySegmentCount.size()) {
            for (Route route : routesBySegmentCount.get(segments.length)) {
                if (route.matchesPath(segments)) {
                    routes.add(route);
                }
            }
        }
        return new Match(segments, routes);
    }
}
