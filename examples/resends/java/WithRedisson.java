import java.util.Arrays;
import java.util.Scanner;
import org.redisson.Redisson;
import org.redisson.api.BatchOptions;
import org.redisson.api.RedissonClient;
import org.redisson.client.codec.StringCodec;
import org.redisson.config.BaseConfig;
import org.redisson.config.Config;

/**
 * A producer on Redisson, which pushes in batches. One node is a plain address, and several are
 * cluster addresses. ../README.md describes its input and output.
 */
public class WithRedisson {
  static RedissonClient connect(String[] nodes) {
    var urls = Arrays.stream(nodes).map(it -> "redis://" + it).toArray(String[]::new);
    var config = new Config().setCodec(StringCodec.INSTANCE);
    BaseConfig<?> servers =
        urls.length == 1
            ? config.useSingleServer().setAddress(urls[0])
            : config.useClusterServers().addNodeAddress(urls);
    servers.setRetryAttempts(0);
    servers.setTimeout(5000);
    return Redisson.create(config);
  }

  public static void main(String[] nodes) {
    var client = connect(nodes);
    for (var input = new Scanner(System.in); input.hasNext(); ) {
      String list = input.next(), job = input.next();
      var batch = client.createBatch(BatchOptions.defaults());
      batch.getQueue(list).addAsync(job);
      batch.executeAsync().whenComplete((replies, error) -> report(job, error));
    }
  }

  static void report(String job, Throwable error) {
    System.out.println(job + (error == null ? " queued" : " error"));
  }
}
