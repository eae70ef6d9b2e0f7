// A job queue on Waybill with Jedis. Usage: java -cp 'target/dependency/*' Jobs.java [--plain] NODE...
//
// A NODE is HOST:PORT, or cluster:HOST:PORT,HOST:PORT,... with the cluster addresses of one region.

import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Supplier;
import redis.clients.jedis.CommandArguments;
import redis.clients.jedis.ConnectionPoolConfig;
import redis.clients.jedis.DefaultJedisClientConfig;
import redis.clients.jedis.HostAndPort;
import redis.clients.jedis.RedisClient;
import redis.clients.jedis.RedisClusterClient;
import redis.clients.jedis.Transaction;
import redis.clients.jedis.UnifiedJedis;
import redis.clients.jedis.exceptions.JedisClusterOperationException;
import redis.clients.jedis.exceptions.JedisConnectionException;
import redis.clients.jedis.exceptions.JedisException;
import redis.clients.jedis.util.JedisClusterCRC16;

public class Jobs {
  static final int JOBS = 40;
  // The {tag} keeps these keys in one slot, so that a job can move between them atomically.
  static final String TAG = "{jobs-java}";
  static final String READY = TAG + ":ready";
  static final String TAKEN = TAG + ":taken";
  static final String LEASE_MS = "10000";
  // The last comes from a pool that has just been closed.
  static final String PASSING_ERRORS = "(TRYAGAIN|UNKNOWN|Could not get a resource).*";

  static volatile boolean stop;

  static UnifiedJedis connect(String address) {
    // The default timeout of 2 s is too short. It must outlast a blocking pop, and the 2 s for which
    // Waybill counts on a client to wait.
    var config =
        DefaultJedisClientConfig.builder().socketTimeoutMillis(5000).blockingSocketTimeoutMillis(5000).build();
    if (!address.startsWith("cluster:")) {
      // This client never sends a command again by itself.
      return RedisClient.builder().hostAndPort(HostAndPort.from(address)).clientConfig(config).build();
    }
    var nodes = new HashSet<HostAndPort>();
    for (String node : address.substring("cluster:".length()).split(",")) {
      nodes.add(HostAndPort.from(node));
    }
    // Jedis closes the pool of a node that has failed, and interrupts any thread that waits for it.
    var pool = new ConnectionPoolConfig();
    pool.setMaxTotal(-1);
    pool.setMaxIdle(JOBS);
    return RedisClusterClient.builder()
        .nodes(nodes)
        .poolConfig(pool)
        .clientConfig(config)
        // By default it sends a command again after a timeout or a dropped connection, which would
        // push a job twice.
        .maxAttempts(1)
        // No node sends MOVED, so only this brings it back to a node that has returned.
        .topologyRefreshPeriod(Duration.ofSeconds(5))
        .build();
  }

  static CommandArguments command(String name, String... args) {
    var command = new CommandArguments(() -> name.getBytes(StandardCharsets.UTF_8));
    int keyIndex = name.equals("WB.ONCE") ? 2 : 0; // A cluster client chooses the node by the key.
    for (int index = 0; index < args.length; index++) {
      if (index == keyIndex) command.key(args[index]);
      else command.add(args[index]);
    }
    return command;
  }

  static String text(Object reply) {
    if (reply instanceof List<?> keyAndItem) reply = keyAndItem.get(1);
    if (reply instanceof byte[] bytes) return new String(bytes, StandardCharsets.UTF_8);
    return reply == null ? null : reply.toString();
  }

  static String retry(UnifiedJedis client, String name, String... args) throws InterruptedException {
    return text(repeat(() -> client.executeCommand(command(name, args))));
  }

  /** Makes a request until it is answered. Only for one that is harmless to repeat. */
  static Object repeat(Supplier<Object> request) throws InterruptedException {
    long deadline = System.currentTimeMillis() + 60_000; // Well within what WB.ONCE remembers.
    while (true) {
      try {
        return request.get();
      } catch (JedisException error) {
        boolean passing = error instanceof JedisConnectionException
            || error instanceof JedisClusterOperationException
            || String.valueOf(error.getMessage()).matches(PASSING_ERRORS);
        if (!passing || System.currentTimeMillis() > deadline) throw error;
        Thread.sleep(200);
      }
    }
  }

  /** Gives a write an id, with which it runs exactly once however often it is sent. */
  static CommandArguments once(String... command) {
    var args = new ArrayList<>(List.of(command));
    args.add(0, TAG + UUID.randomUUID());
    return command("WB.ONCE", args.toArray(String[]::new));
  }

  static String produce(UnifiedJedis client) throws InterruptedException {
    String job = "job:" + UUID.randomUUID();
    var save = once("HSET", job, "state", "queued", "to", "someone@example.com");
    var push = once("RPUSH", READY, job);
    if (client instanceof RedisClusterClient) {
      // It would send a pipeline's parts side by side.
      repeat(() -> client.executeCommand(save));
      repeat(() -> client.executeCommand(push));
    } else {
      repeat(() -> enqueue(client, save, push));
    }
    return job;
  }

  /** In a pipeline both take one commit, and the push fails if the save does. */
  static Object enqueue(UnifiedJedis client, CommandArguments save, CommandArguments push) {
    try (var pipeline = client.pipelined()) {
      var saved = pipeline.sendCommand(save);
      var pushed = pipeline.sendCommand(push);
      pipeline.sync();
      return List.of(saved.get(), pushed.get());
    }
  }

  static Void work(String address) throws InterruptedException {
    var take = command("WB.TAKE", READY, TAKEN, LEASE_MS, "BLOCK", "1000");
    try (var client = connect(address)) {
      while (!stop) {
        // If the reply is lost or this worker dies, the job comes back when its lease ends.
        if (!(repeat(() -> client.executeCommand(take)) instanceof List<?> leases)) continue;
        var lease = (List<?>) leases.get(0);
        String token = text(lease.get(0)), job = text(lease.get(1));
        // The hash was written in another region, but before the push, so it can be seen here.
        expect("someone@example.com", retry(client, "HGET", job, "to"));
        repeat(() -> book(client, token, job));
      }
    }
    return null;
  }

  static Object book(UnifiedJedis client, String token, String job) {
    // The cluster client has no transactions, but its connections do.
    try (var connection = client instanceof RedisClusterClient cluster
        ? cluster.getConnectionFromSlot(JedisClusterCRC16.getSlot(TAKEN))
        : ((RedisClient) client).getPool().getResource()) {
      var transaction = new Transaction(connection);
      transaction.sendCommand(command("WB.DONE", TAKEN, token));
      transaction.hincrBy(job, "runs", 1);
      transaction.hset(job, "state", "done");
      return transaction.exec();
    } catch (JedisException error) {
      // It was booked already, or another worker has it now. Nothing has changed.
      if (String.valueOf(error.getMessage()).contains("STALE")) return null;
      throw error;
    }
  }

  /** Prints jobs until it pops "stop". One whose reply is lost goes to the unclaimed ledger. */
  static Void workPlainly(String address) throws InterruptedException {
    try (var client = connect(address)) {
      while (true) {
        // A repeat is a new pop, so it needs no WB.ONCE.
        String job = retry(client, "BLPOP", TAG + ":plain", "1");
        if (job == null) continue;
        if (job.equals("stop")) return null;
        System.out.println(job);
        Thread.sleep(200); // The real work goes here.
      }
    }
  }

  static void expect(String wanted, String got) {
    if (!wanted.equals(got)) throw new IllegalStateException("wanted " + wanted + ", got " + got);
  }

  public static void main(String[] addresses) throws Exception {
    var threads = Executors.newCachedThreadPool();
    var workers = new ArrayList<Future<Void>>();
    if (addresses[0].equals("--plain")) {
      for (String address : List.of(addresses).subList(1, addresses.length)) {
        workers.add(threads.submit(() -> workPlainly(address)));
      }
      threads.shutdown();
      for (var worker : workers) worker.get();
      return;
    }
    for (String address : addresses) {
      workers.add(threads.submit(() -> work(address)));
    }
    try (var producer = connect(addresses[0])) {
      Callable<String> task = () -> produce(producer);
      var jobs = new ArrayList<String>();
      do {
        for (var job : threads.invokeAll(Collections.nCopies(JOBS, task))) {
          jobs.add(job.get());
          while (!"done".equals(retry(producer, "HGET", job.get(), "state"))) {
            for (var worker : workers) if (worker.isDone()) worker.get();
            Thread.sleep(50);
          }
        }
      } while (retry(producer, "GET", "repeat") != null);
      stop = true;
      for (var worker : workers) worker.get();
      for (var job : jobs) expect("1", retry(producer, "HGET", job, "runs"));
      System.out.println("Jedis: " + jobs.size() + " jobs done, each once");
    } finally {
      stop = true;
      threads.shutdownNow();
    }
  }
}
