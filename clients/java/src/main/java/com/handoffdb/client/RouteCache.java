package com.handoffdb.client;

import com.google.protobuf.ByteString;
import handoffdb.gateway.v1.GatewayOuterClass.BeginResponse;
import java.util.Comparator;
import java.util.Map;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;

/** The routes of the recently used partitions, by start key. It is thread-safe. */
final class RouteCache {
  private static final Comparator<ByteString> KEY_ORDER =
      ByteString.unsignedLexicographicalComparator();

  private final ConcurrentNavigableMap<ByteString, Route> routes =
      new ConcurrentSkipListMap<>(KEY_ORDER);
  private volatile long purgeTime = System.nanoTime();

  /** Returns the valid route that contains {@code key}, or null. */
  Route findRoute(ByteString key) {
    Map.Entry<ByteString, Route> entry = routes.floorEntry(key);
    if (entry == null || !entry.getValue().isValid()) {
      return null;
    }
    ByteString end = entry.getValue().partition.getEnd();
    return end.isEmpty() || KEY_ORDER.compare(key, end) < 0 ? entry.getValue() : null;
  }

  Route addRoute(BeginResponse response) {
    if (TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - purgeTime) > Route.LIFETIME_MILLIS) {
      purgeTime = System.nanoTime();
      routes.values().removeIf(route -> !route.isValid());
    }
    Route route = new Route(response);
    routes.put(route.partition.getStart(), route);
    return route;
  }
}
