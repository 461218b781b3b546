package com.handoffdb.client;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.grpc.Deadline;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Three server processes of the binary that the environment variable HANDOFFDB names. */
final class LocalCluster implements AutoCloseable {
  static final int NODE_COUNT = 3;
  private static final String BINARY = System.getenv().getOrDefault("HANDOFFDB", "handoffdb");

  final Path directory;
  private final List<JsonObject> nodes = new ArrayList<>();
  private final List<ProcessHandle> processes = new CopyOnWriteArrayList<>();

  LocalCluster(Path parentDirectory, String... flags) {
    directory = parentDirectory.resolve("cluster");
    String output = runCommand(
        List.of(BINARY, "cluster", "start", "--detach", "--output=json", "--dir=" + directory),
        flags);
    for (JsonElement element : parseObject(output).getAsJsonArray("nodes")) {
      JsonObject node = element.getAsJsonObject();
      nodes.add(node);
      processes.add(ProcessHandle.of(node.get("pid").getAsLong()).orElseThrow());
    }
    Runtime.getRuntime().addShutdownHook(new Thread(this::killNodes));
  }

  private static JsonObject parseObject(String text) {
    return JsonParser.parseString(text).getAsJsonObject();
  }

  private static String runCommand(List<String> prefix, String... arguments) {
    List<String> command = Stream.concat(prefix.stream(), Stream.of(arguments)).toList();
    try {
      Process process =
          new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
      String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
      assertEquals(0, process.onExit().join().exitValue(), "exit status of " + command);
      return output;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  String runAdminCommand(String... arguments) {
    return runCommand(Stream.concat(Stream.of(BINARY), Stream.of(arguments)).toList(),
        "--output=json", "--cluster=" + directory);
  }

  String getGatewayAddress(int nodeId) {
    return nodes.get(nodeId - 1).get("gateway_address").getAsString();
  }

  ClientConfig getConfig() {
    return ClientConfig.forGateways(
        IntStream.rangeClosed(1, NODE_COUNT).mapToObj(this::getGatewayAddress).toList());
  }

  int findLeader(String key) {
    return parseObject(runAdminCommand("partition", "locate", key)).get("leader").getAsInt();
  }

  Duration getCpuTime() {
    return processes.stream()
        .map(process -> process.info().totalCpuDuration().orElseThrow())
        .reduce(Duration.ZERO, Duration::plus);
  }

  void sendSignal(int nodeId, String signal) {
    runCommand(List.of("sh", "-c", "kill -" + signal + " " + processes.get(nodeId - 1).pid()));
  }

  /** Ends a node with {@code signal}, and returns once it has started again and is ready. */
  void restartNode(int nodeId, String signal) throws IOException {
    sendSignal(nodeId, signal);
    waitForExit(processes.get(nodeId - 1));
    JsonObject node = nodes.get(nodeId - 1);
    List<String> command = new ArrayList<>();
    node.getAsJsonArray("argv").forEach(argument -> command.add(argument.getAsString()));
    var log = ProcessBuilder.Redirect.appendTo(directory.resolve("restarts.log").toFile());
    processes.set(nodeId - 1,
        new ProcessBuilder(command).redirectOutput(log).redirectError(log).start().toHandle());
    waitUntil("node " + nodeId + " is ready", () -> isReady(node));
  }

  private static boolean isReady(JsonObject node) {
    String url = "http://" + node.get("http_address").getAsString() + "/readyz";
    try {
      URI.create(url).toURL().openStream().close();
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  /** A detached node has no parent that reaps it promptly, but loses its command when it ends. */
  private static void waitForExit(ProcessHandle process) {
    waitUntil("process " + process.pid() + " has ended", () -> process.info().command().isEmpty());
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    Deadline deadline = Deadline.after(30, TimeUnit.SECONDS);
    while (!condition.getAsBoolean()) {
      assertFalse(deadline.isExpired(), "timeout before " + description);
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
    }
  }

  private void killNodes() {
    processes.forEach(ProcessHandle::destroyForcibly);
  }

  @Override
  public void close() {
    killNodes();
    processes.forEach(LocalCluster::waitForExit);
  }
}
