import io.lettuce.core.ClientOptions.DisconnectedBehavior;
import io.lettuce.core.RedisException;
import io.lettuce.core.RedisURI;
import io.lettuce.core.cluster.ClusterClientOptions;
import io.lettuce.core.cluster.ClusterTopologyRefreshOptions;
import io.lettuce.core.cluster.RedisClusterClient;
import io.lettuce.core.cluster.api.StatefulRedisClusterConnection;
import java.time.Duration;
import java.util.Arrays;
import java.util.Scanner;

/** A producer on Lettuce's cluster client. ../README.md describes its input and output. */
public class WithLettuce {
  static StatefulRedisClusterConnection<String, String> connect(String[] nodes) {
    var seeds = Arrays.stream(nodes).map(it -> RedisURI.create("redis://" + it)).toList();
    var client = RedisClusterClient.create(seeds);
    var refresh = ClusterTopologyRefreshOptions.builder().enablePeriodicRefresh(Duration.ofSeconds(2));
    client.setOptions(
        ClusterClientOptions.builder()
            // This also fails the commands that are in flight when a connection breaks.
            .disconnectedBehavior(DisconnectedBehavior.REJECT_COMMANDS)
            .topologyRefreshOptions(refresh.build())
            .build());
    var connection = client.connect();
    // Lettuce dials a master at its first command, and would reject that one.
    for (var master : connection.getPartitions()) {
      try {
        connection.getConnection(master.getUri().getHost(), master.getUri().getPort());
      } catch (RedisException error) {
        System.err.println("Going on without " + master.getUri() + ": " + error);
      }
    }
    return connection;
  }

  public static void main(String[] nodes) {
    var commands = connect(nodes).async();
    for (var input = new Scanner(System.in); input.hasNext(); ) {
      String list = input.next(), job = input.next();
      try {
        commands.rpush(list, job).whenComplete((length, error) -> report(job, error));
      } catch (RedisException error) {
        report(job, error);
      }
    }
  }

  static void report(String job, Throwable error) {
    System.out.println(job + (error == null ? " queued" : " error"));
  }
}
